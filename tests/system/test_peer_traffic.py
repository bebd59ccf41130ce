"""Peer traffic under garbage, replays, another cluster and the failure of one of two links."""

import random
import socket
import time
from contextlib import ExitStack, suppress

import pytest

from direct_cluster import open_direct_cluster
from qfence_lab.addresses import PEER_PORT
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def open_capture_socket(ip_address):
    capture = socket.socket(type=socket.SOCK_DGRAM)
    capture.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
    capture.settimeout(30)
    capture.bind((ip_address, PEER_PORT))
    return capture


def test_datagrams_carry_the_dscp(direct_cluster):
    direct_cluster.initialize_hosts(2)
    with open_capture_socket(direct_cluster.get_ip(2)) as capture:
        direct_cluster.start_hosts(1)
        _, [(_, _, type_of_service)], _, source = capture.recvmsg(2048, 64)
    assert type_of_service[0] >> 2 == 48
    assert source == (direct_cluster.get_ip(1), PEER_PORT)


def test_another_cluster_on_the_same_addresses_is_ignored(direct_cluster, tmp_path):
    direct_cluster.start_new_cluster(4)
    direct_cluster.stop_hosts(4)
    with open_direct_cluster(tmp_path / "foreign") as foreign_cluster:
        foreign_cluster.subnet = direct_cluster.subnet
        foreign_cluster.initialize_hosts(4)
        foreign_cluster.start_hosts(4)
        direct_cluster.wait_for_hosts(1, 2, 3)
        foreign_cluster.assert_isolation(4)
        assert direct_cluster.get_json("status")["quorum"]["reached"] == 3


def test_garbage_and_idle_connections_change_nothing(start_lab):
    lab = start_lab(make_small_fleet())
    generator = random.Random(1)
    revision = lab.get_json("/v1/vms")["revision"]
    address = (lab.hosts[lab.get_leader()].link_ips[0], PEER_PORT)
    with ExitStack() as sockets:
        datagrams = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        for _ in range(200):
            sockets.enter_context(socket.create_connection(address))
            with socket.create_connection(address) as stream, suppress(ConnectionError):
                stream.sendall(generator.randbytes(generator.randrange(100_000)))
            for byte_count in (0, 1, 49, 50, 66, 1352, 60_000) * 10:
                datagrams.sendto(generator.randbytes(byte_count), address)
            time.sleep(0.04)
        assert lab.get_json("/v1/vms")["revision"] == revision
    assert not lab.stop().get_interrupted_vms()


def test_replayed_datagrams_reach_no_restarted_daemon(start_lab):
    lab = start_lab(make_small_fleet())
    ip_address = lab.hosts["r1-h1"].link_ips[0]
    lab.inject("crash", hosts=["r1"], target="daemon")
    with open_capture_socket(ip_address) as capture:
        packets = [capture.recv(2048) for _ in range(30)]
    lab.inject("partition", hosts=["r1"])
    lab.inject("restart", hosts=["r1"])

    def replay_and_check_fence():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for packet in packets:
                sender.sendto(packet, (ip_address, PEER_PORT))
        quorum = lab.get_json("/v1/status", via="r1")["quorum"]
        assert quorum["reached"] <= 1 and quorum["leader"] is None
        return lab.get_hosts(via="r2")["r1-h1"]["state"] == "fenced"
    wait_until(replay_and_check_fence)
    assert lab.stop().get_fenced_hosts() == {"r1-h1"}


@pytest.mark.parametrize("datagram_fallback", [True, False])
def test_either_of_two_links_carries_leases_and_the_log(start_lab, datagram_fallback):
    lab = start_lab(make_small_fleet(link_count=2)
                    | {"daemon": {"datagram_fallback": datagram_fallback}})

    def get_link_states():
        return [link["up"] for link in lab.get_hosts(via="r1")["r2-h1"]["links"]]

    for failed_link in (0, 1):
        lab.inject("blackout", hosts=["all"], links=[failed_link])
        wait_until(lambda: get_link_states() == [failed_link != 0, failed_link != 1])
        assert "FAIL  links" in lab.run_cli("doctor").stdout
        # This entry is too large for a datagram.
        vms = [{"name": f"link{failed_link}-{index}", "memory_mib": 1, "vcpus": 1, "enabled": False}
               for index in range(200)]
        assert lab.send_request("POST", "/v1/vms/apply", {"vms": vms}, via="r3").is_ok
        time.sleep(5)
        lab.inject("heal")
        wait_until(lambda: get_link_states() == [True, True])
    assert not lab.stop().get_fenced_hosts()
