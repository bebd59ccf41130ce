"""Open bugs of the block service, of claims and of Ceph fences."""

import json
import select
import signal
import socket
import socketserver
import subprocess
import threading
from contextlib import contextmanager, suppress

import pytest
import rados
import rbd

from block_service import split_address
from ceph_cluster import POOL, start_ceph_cluster
from known_issue import check_promise, mark_known_issue, mark_slow, poll_condition
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from qfence_lab.processes import send_signal
from test_block_service_shards import find_follower, set_storage_addresses
from test_libvirt_storage import add_nvram
from test_rbd_fencing import declare_datastore


@contextmanager
def open_proxy(address):
    """Yields an address that forwards to `address` until the context ends."""
    is_closed = threading.Event()

    def forward_connection(client, *_):
        with suppress(OSError), socket.create_connection(split_address(address)) as upstream:
            while not is_closed.is_set():
                for source in select.select([client, upstream], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (upstream if source is client else client).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), forward_connection) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            is_closed.set()
            server.shutdown()


@mark_slow
@mark_known_issue("a host that loses only some shards keeps their VMs")
def test_loss_of_one_shard_is_detected(start_guest_lab):
    lab = start_guest_lab(shard_count=2)
    service, host = lab.cluster.block_service, find_follower(lab)
    write_guest_image(service.get_image_path("db"))
    addresses, index = list(service.addresses), service.get_shard_index("db")
    with open_proxy(addresses[index]) as addresses[index]:
        set_storage_addresses(lab, host, addresses)
        add_vm(lab, "db", make_domain_xml("db"), storage_enforces_epochs=True, initial_hosts=[host])
        wait_for_state(lab, "db", "running")
    # The loss of every shard clears storage_ok within this time, and the move follows from that.
    check_promise(poll_condition(lambda: not lab.get_hosts()[host]["storage_ok"]
                                 or lab.get_vms()["db"]["host"] != host, 15))


@mark_slow
@mark_known_issue("a start waits for the disk's hashed shard, although another has its image")
def test_outage_of_an_empty_shard_blocks_no_restart(start_unchecked_lab):
    lab = start_unchecked_lab(make_small_fleet(3, vm_count=1) | {"storage": {"shard_count": 2}})
    service = lab.cluster.block_service
    index, path = service.get_shard_index("vm-1"), service.get_image_path("vm-1")
    assert lab.run_cli("vm", "disable", "vm-1", "--wait").returncode == 0
    path.rename(path.parents[2] / f"shard-{1 - index}/disks" / path.name)
    assert lab.run_cli("vm", "enable", "vm-1", "--wait").returncode == 0
    epoch = lab.get_vms()["vm-1"]["epoch"]
    lab.run_coroutine(service.kill_shards([index]))
    lab.inject("kill_vm", vms=["vm-1"])
    check_promise(poll_condition(
        lambda: (vm := lab.get_vms()["vm-1"])["epoch"] > epoch and vm["state"] == "running", 10))


@mark_slow
@mark_known_issue("storage that holds a write for longer than io_drain_ms applies it late")
def test_write_that_outlasts_the_drain_time_is_not_applied(start_unchecked_lab):
    # The block service in audit mode stands for a SCSI target that aborts no accepted write.
    document = make_small_fleet(3, vm_count=1, io_drain_ms=500)
    document["vms"][0] |= {"initial_hosts": ["r1"], "storage_enforces_epochs": False}
    lab = start_unchecked_lab(document)
    lab.inject("hold_writes", hosts=["r1"])
    lab.inject("partition", hosts=["r1"])
    wait_until(lambda: (vm := lab.get_vms("r2")["vm-1"])["host"] != "r1-h1"
               and vm["state"] == "running")
    lab.inject("heal")
    poll_condition(lambda: lab.get_hosts("r2")["r1-h1"]["state"] == "online", 10)
    check_promise(not lab.stop().summary["promises"]["P1"]["violations"])


@pytest.fixture
def ceph():
    with start_ceph_cluster() as cluster:
        yield cluster


def start_protected_guest(lab, xml):
    """Returns the guest's host, a follower, once a Ceph fence covers the guest."""
    add_vm(lab, "db", xml, initial_hosts=[find_follower(lab)], ha=False)
    host = wait_for_state(lab, "db", "running")["host"]
    wait_until(lambda: lab.get_json("/v1/datastores/ceph")["unprotected_vms"] == [])
    return host


@mark_slow
@mark_known_issue("a Ceph fence blocklists another client of the host that had the image open")
def test_ceph_fence_blocklists_only_the_guest(start_unchecked_lab, ceph):
    lab = start_unchecked_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    declare_datastore(lab, ceph)
    xml = ceph.create_guest("db")
    with rados.Rados(conffile=str(ceph.config_path)) as client, client.open_ioctx(POOL) as pool:
        with rbd.Image(pool, "db"):
            (other_client,) = ceph.list_clients("db")
            host = start_protected_guest(lab, xml)
        lab.inject("crash", hosts=[host])
        wait_until(ceph.get_blocklist)
        check_promise(not poll_condition(lambda: other_client in ceph.get_blocklist(), 5))


@mark_slow
@mark_known_issue("a snapshot breaks the lock of a guest that does not answer, and blocklists it")
def test_rbd_snapshot_blocklists_no_stalled_guest(start_unchecked_lab, ceph):
    lab = start_unchecked_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    declare_datastore(lab, ceph)
    start_protected_guest(lab, ceph.create_guest("db"))
    wait_until(lambda: ceph.run_command("rbd", "lock", "ls", f"{POOL}/db"))
    (client,), (pid,) = ceph.list_clients("db"), find_pids(lab, "db")
    send_signal(pid, signal.SIGSTOP)  # To Ceph, this equals an outage of the storage network.
    try:
        with suppress(subprocess.SubprocessError):
            ceph.run_command("rbd", "snap", "create", f"{POOL}/db@backup")
    finally:
        send_signal(pid, signal.SIGCONT)
    check_promise(client not in ceph.get_blocklist())


@mark_known_issue("QEMU's writes of UEFI variables stay in the page cache until the next flush")
def test_uefi_variables_are_durable_once_they_are_written(start_guest_lab):
    lab = start_guest_lab()
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", add_nvram(xml, path.parent), initial_hosts=["r1"])
    host = wait_for_state(lab, "db", "running")["host"]
    output = run_virsh(lab, host, "qemu-monitor-command", "db", "query-block")
    (cache,) = (device["inserted"]["cache"] for device in json.loads("".join(output))["return"]
                if device["inserted"]["file"].endswith("variables.fd"))
    check_promise(cache["direct"] or not cache["writeback"])
