"""qfence-labnet between sockets of this process. Timing assertions are lower bounds only."""

import json
import os
import random
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from block_service import (TIMEOUT_S, WRITE, BlockService, read_line, receive_exactly, run_program,
                           split_address)
from qfence_lab.live import wait_until

HOSTS = "abc"
ALL_PATHS = {source + target for source in HOSTS for target in HOSTS if source != target}
LISTEN_PORT, PROXY_PORT, STORAGE_PORT = 6100, 6101, 6102


def get_address(host, port, link=0):
    process_id = os.getpid()
    last_octet = 1 + 2 * HOSTS.index(host) + link
    return f"127.{process_id >> 8 & 255}.{process_id & 255}.{last_octet}:{port}"


class Network:
    """Three hosts with two links each, and a block service."""

    def __init__(self, stack, directory):
        self.stack = stack
        self.service = BlockService(stack, directory, "--mode", "audit")
        hosts = [{"name": host,
                  "links": [{"proxy": get_address(host, PROXY_PORT, link),
                             "target": get_address(host, LISTEN_PORT, link)} for link in (0, 1)],
                  "storage": [{"proxy": get_address(host, STORAGE_PORT),
                               "target": self.service.address}]} for host in HOSTS]
        path = directory / "topology.json"
        path.write_text(json.dumps({"version": 1, "seed": 1, "thread_count": 2, "hosts": hosts}))
        self.process = stack.enter_context(run_program("qfence-labnet", path))
        assert json.loads(read_line(self.process)) == {"ok": True}
        self.sockets = {}
        for host in HOSTS:
            for link in (0, 1):
                endpoint = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                endpoint.bind(split_address(get_address(host, LISTEN_PORT, link)))
                self.sockets[host, link] = endpoint
        self.listener = stack.enter_context(
            socket.create_server(split_address(get_address("b", LISTEN_PORT))))
        self.listener.settimeout(TIMEOUT_S)

    def send_command(self, command, **keys):
        self.process.stdin.write(json.dumps({"command": command, **keys}).encode() + b"\n")
        return json.loads(read_line(self.process))

    def apply_command(self, command, **keys):
        assert self.send_command(command, **keys) == {"ok": True}

    def exchange_datagrams(self, paths=ALL_PATHS, link=0):
        """Sends a datagram on each path, such as "ab", and returns the paths that delivered."""
        def count_handled():
            statistics = self.send_command("get_statistics")
            return statistics["forwarded_datagrams"] + statistics["dropped_datagrams"]
        expected_count = count_handled() + len(paths)
        for path in paths:
            target = split_address(get_address(path[1], PROXY_PORT, link))
            self.sockets[path[0], link].sendto(path.encode(), target)
        wait_until(lambda: count_handled() == expected_count)
        delivered = []
        while readable := select.select(self.sockets.values(), [], [], 0)[0]:
            delivered += [endpoint.recv(100).decode() for endpoint in readable]
        return delivered

    def find_cut_paths(self, link=0):
        return ALL_PATHS - set(self.exchange_datagrams(link=link))

    def connect_client(self):
        return self.stack.enter_context(socket.create_connection(
            split_address(get_address("b", PROXY_PORT)), TIMEOUT_S,
            split_address(get_address("a", 0))))

    def accept_client(self):
        server = self.stack.enter_context(self.listener.accept()[0])
        server.settimeout(TIMEOUT_S)
        return server

    def open_stream(self):
        """Returns the ends at host a and at host b."""
        return self.connect_client(), self.accept_client()

    def open_disk(self):
        return self.service.open_export("db/epoch=1/host=a", get_address("a", STORAGE_PORT))


@pytest.fixture
def network(tmp_path):
    with ExitStack() as stack:
        yield Network(stack, tmp_path)


def is_silent(endpoint):
    return not select.select([endpoint], [], [], 0.3)[0]


def transfer_data(sender, receiver, byte_count):
    """Returns the duration in seconds."""
    data = random.Random(byte_count).randbytes(byte_count)
    start_s = time.monotonic()
    with ThreadPoolExecutor() as pool:
        pool.submit(sender.sendall, data)
        assert receive_exactly(receiver, byte_count) == data
    return time.monotonic() - start_s


@pytest.mark.parametrize("command, keys, expected_paths", [
    ("partition", {"hosts": ["a", "b"]}, {"ac", "ca", "bc", "cb"}),
    ("partition", {"hosts": ["a"], "one_way": True}, {"ab", "ac"}),
    ("partition", {"hosts": ["a"], "peers": ["b"]}, {"ab", "ba"}),
    ("partition", {"hosts": ["a"], "peers": [], "storage": True}, set()),
    ("blackout", {"hosts": ["a", "b"]}, ALL_PATHS),
    ("degrade", {"hosts": ["a"], "loss_percent": 100}, {"ab", "ba", "ac", "ca"})])
def test_fault_cuts_its_paths_until_heal(network, command, keys, expected_paths):
    network.apply_command(command, id=1, **keys)
    assert network.find_cut_paths(link=0) == network.find_cut_paths(link=1) == expected_paths
    network.apply_command("heal")
    assert not network.find_cut_paths()


def test_overlapping_faults_on_one_link_end_separately(network):
    network.apply_command("blackout", id=1, hosts=["a"], links=[1])
    network.apply_command("partition", id=2, hosts=["a"], peers=["b"], links=[1])
    assert not network.find_cut_paths(link=0)
    network.apply_command("end", id=1)
    assert network.find_cut_paths(link=1) == {"ab", "ba"}


def test_loss_applies_once_between_two_degraded_hosts(network):
    network.apply_command("degrade", id=1, hosts=["a", "b"], loss_percent=50, jitter_ms=20)
    assert 430 < sum(len(network.exchange_datagrams(100 * ["ab"])) for _ in range(10)) < 570


@pytest.mark.parametrize("command, keys", [
    ("degrade", {"delay_ms": 300}), ("saturate", {"link_mbit_s": 1000, "buffer_ms": 400})])
def test_fault_delays_datagrams_and_streams(network, command, keys):
    client, server = network.open_stream()
    network.apply_command(command, id=1, hosts=["a"], **keys)
    start_s = time.monotonic()
    assert network.exchange_datagrams(30 * ["ab"])
    assert time.monotonic() - start_s > 0.29
    assert transfer_data(client, server, 10) > 0.29


def test_held_packets_arrive_when_the_hold_ends(network):
    client, server = network.open_stream()
    start_s = time.monotonic()
    network.apply_command("degrade", id=1, hosts=["a"], delay_ms=3000, hold=True)
    transfer_data(client, server, 10)
    assert time.monotonic() - start_s > 2.99
    assert transfer_data(client, server, 10) < 2.9


def test_saturated_link_limits_the_rate_of_a_stream(network):
    client, server = network.open_stream()
    network.apply_command("saturate", id=1, hosts=["a"], link_mbit_s=16, buffer_ms=1)
    assert transfer_data(client, server, 1_000_000) > 1


def test_segments_lost_in_one_overflow_are_retransmitted_together(network):
    client, server = network.open_stream()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    network.apply_command("saturate", id=1, hosts=["a"], link_mbit_s=1000, buffer_ms=1000)
    # Each cycle of 5 s loses about 100 segments. One after another, they would take 100 s.
    deadline_s = time.monotonic() + 40
    received_count = 0
    while received_count < 2500:
        assert time.monotonic() < deadline_s, f"{received_count=}"
        client.sendall(b"x")
        time.sleep(0.002)
        if select.select([server], [], [], 0)[0]:
            received_count += len(server.recv(4096))


def test_stream_is_intact_beyond_the_window_and_under_loss(network):
    client, server = network.open_stream()
    transfer_data(client, server, 40_000_000)
    network.apply_command("degrade", id=1, hosts=["a"], jitter_ms=20, loss_percent=2)
    assert transfer_data(server, client, 10_000_000) > 0.2
    client.sendall(b"last")
    client.shutdown(socket.SHUT_WR)
    assert receive_exactly(server, 4) == b"last" and server.recv(1) == b""
    transfer_data(server, client, 100)


def test_cut_holds_data_and_close_until_it_ends(network):
    client, server = network.open_stream()
    network.apply_command("partition", id=1, hosts=["a"])
    client.sendall(b"x")
    client.close()
    late_client = network.connect_client()
    assert is_silent(server) and is_silent(late_client) and is_silent(network.listener)
    network.apply_command("heal")
    assert server.recv(2) == b"x" and server.recv(1) == b""
    transfer_data(late_client, network.accept_client(), 100)


def test_one_way_cut_stalls_the_other_direction_after_one_window(network):
    client, server = network.open_stream()
    network.apply_command("partition", id=1, hosts=["a"], one_way=True)
    server.sendall(bytes(20_000))
    receive_exactly(client, 14_600)
    assert is_silent(client)
    network.apply_command("heal")
    receive_exactly(client, 5_400)


def test_powered_off_host_is_silent_and_resets_old_streams_when_it_returns(network):
    client, server = network.open_stream()
    network.apply_command("power_off", hosts=["b"])
    server.close()
    network.apply_command("heal")
    client.sendall(b"x")
    assert is_silent(client)
    assert network.find_cut_paths() == {"ab", "ba", "bc", "cb"}
    network.apply_command("power_on", hosts=["b"])
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_closed_port_resets_the_stream(network):
    network.listener.close()
    with pytest.raises(ConnectionResetError):
        network.connect_client().recv(1)


@pytest.mark.parametrize("is_client_killed", [False, True])
def test_storage_cut_defers_a_write_unless_its_client_dies(network, is_client_killed):
    disk = network.open_disk()
    network.apply_command("partition", id=1, hosts=["a"], storage=True)
    disk.send_request(WRITE, 0, 1, b"x")
    assert is_silent(disk.connection) and not network.service.read_markers()
    if is_client_killed:
        disk.connection.close()
        wait_until(lambda: network.service.read_rows(op="close"))
    network.apply_command("heal")
    assert is_client_killed or disk.receive_error() == 0
    assert network.open_disk().read_data(1) == (b"\0" if is_client_killed else b"x")


def test_power_loss_closes_no_storage_connection_until_the_host_is_on(network):
    disk = network.open_disk()
    network.apply_command("power_off", hosts=["a"])
    disk.send_request(WRITE, 0, 1, b"x")
    disk.connection.close()
    time.sleep(0.3)
    assert not network.service.read_rows(op="close")
    network.apply_command("power_on", hosts=["a"])
    wait_until(lambda: network.service.read_rows(op="close"))
    assert not network.service.read_markers()


def test_degradation_delays_storage_in_both_directions_if_it_includes_storage(network):
    disk = network.open_disk()
    network.apply_command("degrade", id=1, hosts=["a"], delay_ms=200, includes_storage=True)
    begin_time = time.monotonic()
    disk.send_request(WRITE, 0, 1, b"x")
    assert disk.receive_error() == 0
    assert time.monotonic() - begin_time >= 0.4


def test_held_write_of_a_dead_vm_arrives_when_it_is_released(network):
    vm = network.service.start_vm(1, address=get_address("a", STORAGE_PORT))
    wait_until(network.service.read_markers)
    network.apply_command("hold_writes", id=1, hosts=["a"])
    time.sleep(1)
    network.apply_command("power_off", hosts=["a"])
    vm.kill()
    time.sleep(0.3)
    row_count = len(network.service.read_rows())
    network.apply_command("end", id=1)
    wait_until(lambda: network.service.read_rows(op="close"))
    assert [row["op"] for row in network.service.read_rows()[row_count:]] == ["write", "close"]


def test_finished_streams_release_their_descriptors(network):
    def count_descriptors():
        return len(os.listdir(f"/proc/{network.process.pid}/fd"))
    initial_count = count_descriptors()
    streams = [network.open_stream() for _ in range(4)]
    assert count_descriptors() == initial_count + 8
    for index, (client, server) in enumerate(streams):
        client.sendall(bytes(index))
        client.close()
        server.close()
    wait_until(lambda: count_descriptors() == initial_count)


def test_bad_command_is_refused_and_changes_nothing(network):
    assert "unknown host 'z'" in network.send_command("blackout", id=1, hosts=["a", "z"])["error"]
    assert "delay_ms=-1" in network.send_command("degrade", id=1, hosts=[], delay_ms=-1)["error"]
    assert "unknown command" in network.send_command("explode")["error"]
    assert not network.find_cut_paths()
