"""The two barriers of QEMU guests on Ceph RBD."""

import itertools
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from ceph_cluster import start_ceph_cluster
from libvirt_guests import add_vm, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import send_signal

# A recovery that waits for this drain time exceeds every timeout below.
ENDLESS_DRAIN_MS = 600_000
# The guest writes 18 times a second, so a new instance stays below this for 5 s.
OLD_INSTANCE_COUNTER = 90
vm_names = (f"vm-{number}" for number in itertools.count(1))
pytestmark = pytest.mark.xdist_group("ceph")


@pytest.fixture(scope="module")
def ceph():
    with start_ceph_cluster() as cluster:
        yield cluster


@pytest.fixture
def name():
    return next(vm_names)


def declare_datastore(lab, ceph, *options):
    ceph.remove_claim()
    result = lab.run_cli("datastore", "add", "ceph", *ceph.get_datastore_options(), *options,
                         "--wait")
    assert result.returncode == 0, result.stderr


def start_guest(start_lab, ceph, name, *options, io_drain_ms=ENDLESS_DRAIN_MS):
    """Returns a lab whose host r1-h1 runs the guest."""
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=io_drain_ms))
    declare_datastore(lab, ceph, *options)
    add_vm(lab, name, ceph.create_guest(name), initial_hosts=["r1"], shutdown_timeout_ms=0)
    assert wait_for_state(lab, name, "running")["host"] == "r1-h1"
    wait_until(lambda: ceph.read_counter(name) > OLD_INSTANCE_COUNTER)
    return lab


def wait_for_successor(ceph, name):
    wait_until(lambda: ceph.read_counter(name) < OLD_INSTANCE_COUNTER, 90, "a write of a successor")


def count_writers(ceph, name):
    """Observes the disk for 3 s. A counter that decreases shows a second writer."""
    counters, end_s = [], time.monotonic() + 3
    while time.monotonic() < end_s:
        counters.append(ceph.read_counter(name))
    return 1 if counters == sorted(counters) and counters[0] < counters[-1] else 2


def list_events(lab, kind):
    return [event for event in lab.get_json("/v1/events?after=0")["events"]
            if event["event"] == kind]


def test_blocklist_alone_keeps_one_writer_and_replaces_the_drain_time(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    (old_client,), (old_pid,) = ceph.list_clients(name), find_pids(lab, name)
    lab.inject("disable_self_fencing", hosts=["r1"])
    lab.inject("partition", hosts=["r1"])
    wait_for_successor(ceph, name)
    assert old_pid in find_pids(lab, name)
    assert count_writers(ceph, name) == 1
    assert ceph.get_blocklist()[old_client] >= time.gmtime().tm_year + 9
    assert [event["host"] for event in list_events(lab, "storage_fenced")] == ["r1-h1"]


def test_host_without_self_fencing_gives_two_writers_without_storage_fencing(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name, "--fencing", "false", io_drain_ms=1000)
    lab.inject("disable_self_fencing", hosts=["r1"])
    lab.inject("partition", hosts=["r1"])
    wait_for_successor(ceph, name)
    assert count_writers(ceph, name) == 2


def test_self_fencing_alone_keeps_one_writer(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name, "--fencing", "false", io_drain_ms=1000)
    lab.inject("partition", hosts=["r1"])
    wait_for_successor(ceph, name)
    assert count_writers(ceph, name) == 1
    assert not list_events(lab, "storage_fenced")


def test_write_that_is_held_until_after_the_recovery_is_rejected(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    (old_pid,) = find_pids(lab, name)
    lab.inject("disable_self_fencing", hosts=["r1"])
    send_signal(old_pid, signal.SIGSTOP)
    lab.inject("partition", hosts=["r1"])
    wait_for_successor(ceph, name)
    send_signal(old_pid, signal.SIGCONT)
    assert count_writers(ceph, name) == 1


def test_guest_that_ran_before_the_declaration_is_fenced_too(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    assert lab.run_cli("datastore", "remove", "ceph").returncode == 0
    assert "1 VMs have no disk on a declared datastore" in lab.run_cli("doctor").stdout
    declare_datastore(lab, ceph)
    wait_until(lambda: lab.get_json("/v1/datastores/ceph")["unprotected_vms"] == [])
    lab.inject("crash", hosts=["r1"])
    wait_for_successor(ceph, name)


def detach_disk_during_outage(start_lab, ceph, name, crashed_hosts):
    """Returns the lab, and the XML of the disk that the guest on r1-h1 has lost."""
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    declare_datastore(lab, ceph)
    # A SCSI disk is unplugged without the guest's cooperation.
    xml = ceph.create_guest(name).replace("dev='vda' bus='virtio'", "dev='sda' bus='scsi'").replace(
        "</devices>", "<controller type='scsi' model='virtio-scsi'/></devices>")
    add_vm(lab, name, xml, initial_hosts=["r1"], ha=False)
    wait_for_state(lab, name, "running")
    wait_until(lambda: ceph.read_counter(name) > 0)
    assert lab.run_cli("cluster", "disarm", "--wait").returncode == 0
    lab.inject("crash", hosts=crashed_hosts, target="daemon")
    run_virsh(lab, "r1-h1", "detach-disk", name, "sda")
    wait_until(lambda: "sda" not in run_virsh(lab, "r1-h1", "domblklist", name))
    return lab, re.search(r"(?s)<disk.*</disk>", xml)[0]


def test_hot_plug_without_the_daemon_leaves_no_client_that_a_fence_misses(start_lab, ceph, name):
    lab, disk_xml = detach_disk_during_outage(start_lab, ceph, name, ["r1-h1"])
    counter = ceph.read_counter(name)
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "attach-device", name, "/dev/stdin", xml=disk_xml)
    assert not ceph.list_clients(name) and ceph.read_counter(name) == counter
    lab.inject("restart", hosts=["r1-h1"])


def test_disk_that_is_attached_again_is_not_written_before_it_is_reported(start_lab, ceph, name):
    lab, disk_xml = detach_disk_during_outage(start_lab, ceph, name, ["r2-h1", "r3-h1"])
    counter = ceph.read_counter(name)
    with ThreadPoolExecutor() as executor:
        hot_plug = executor.submit(run_virsh, lab, "r1-h1", "attach-device", name, "/dev/stdin",
                                   xml=disk_xml)
        new_clients = wait_until(lambda: set(ceph.list_clients(name)))
        assert not hot_plug.done() and ceph.read_counter(name) == counter
        lab.inject("restart", hosts=["all"])
    hot_plug.result()
    wait_until(lambda: ceph.read_counter(name) > counter)
    wait_until(lambda: lab.get_json("/v1/datastores/ceph", "r1")["unprotected_vms"] == [])
    lab.inject("crash", hosts=["r1-h1"])
    wait_until(lambda: lab.run_cli("host", "confirm-off", "r1-h1").returncode == 0)
    wait_until(lambda: new_clients <= set(ceph.get_blocklist()), 30, "the client's blocklisting")


def test_fence_breaks_the_lock_before_a_successor_starts(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    (old_client,) = ceph.list_clients(name)
    lab.inject("crash", hosts=["r1"])
    assert lab.run_cli("vm", "disable", name).returncode == 0
    wait_until(lambda: old_client not in ceph.run_command("rbd", "lock", "list", f"vms/{name}"))
    assert old_client in ceph.get_blocklist()


def test_guest_that_another_client_blocklists_is_restarted_once_in_each_interval(
        start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name, io_drain_ms=500)
    ceph.run_command("ceph", "osd", "blocklist", "add", *ceph.list_clients(name))
    wait_for_successor(ceph, name)
    epoch = wait_for_state(lab, name, "running")["epoch"]
    assert "Ceph rejects the I/O of disk vda" in lab.run_cli("vm", "explain", name).stdout
    wait_until(lambda: ceph.read_counter(name) > OLD_INSTANCE_COUNTER)
    ceph.run_command("ceph", "osd", "blocklist", "add", *ceph.list_clients(name))
    time.sleep(20)
    vm = lab.get_vms()[name]
    assert (vm["epoch"], vm["guest_state"]) == (epoch, "io_blocked")
    assert not lab.run_cli("vm", "set", name, "--guest-restart-interval-ms", 1).returncode
    wait_for_successor(ceph, name)


def test_successor_of_a_killed_guest_does_not_wait_for_its_watch_to_expire(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name, io_drain_ms=500)
    (old_client,) = ceph.list_clients(name)
    send_signal(*find_pids(lab, name), signal.SIGKILL)
    wait_for_successor(ceph, name)
    # librbd would break the lock after 30 s, with an entry that lasts for an hour.
    assert ceph.get_blocklist()[old_client] >= time.gmtime().tm_year + 9


def test_entry_that_expires_early_confirms_nothing(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    (old_client,) = ceph.list_clients(name)
    ceph.run_command("ceph", "osd", "blocklist", "add", old_client, 25)
    lab.inject("crash", hosts=["r1"])
    (failure,) = wait_until(lambda: list_events(lab, "storage_fence_failed"))
    assert "expires early" in failure["reason"]
    assert "the fence of r1-h1 is unconfirmed" in lab.run_cli("status").stdout
    wait_for_state(lab, name, "waiting")
    # The fence is repeated, and lists the client anew once the short entry is gone.
    wait_for_successor(ceph, name)
    assert ceph.get_blocklist()[old_client] >= time.gmtime().tm_year + 9


def test_fence_that_gets_no_answer_is_reported_and_repeated(start_lab, ceph, name):
    lab = start_guest(start_lab, ceph, name)
    ceph.monitor.send_signal(signal.SIGSTOP)
    try:
        lab.inject("crash", hosts=["r1"])
        wait_until(lambda: list_events(lab, "storage_fence_failed"))
        assert lab.get_vms()[name]["state"] in ("queued", "waiting")
        metrics = lab.send_request("GET", "/metrics").content.decode()
        assert 'qfence_datastore_overdue_fences{datastore="ceph"} 1' in metrics
    finally:
        ceph.monitor.send_signal(signal.SIGCONT)
    wait_for_successor(ceph, name)


def test_test_command_and_wrong_keyring(start_lab, ceph):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    declare_datastore(lab, ceph)
    images = ceph.list_images()
    result = lab.run_cli("datastore", "test", "ceph")
    assert "Ceph rejected its next write" in result.stdout, result.stderr
    assert ceph.list_images() == images

    def run_doctor():
        config_path = next(lab.hosts["r1-h1"].directory.rglob("qfenced.toml"))
        return lab.run_cli("doctor", "--daemon-config", config_path).stdout
    assert re.search("about 26 s to notice a silent OSD.*osd_heartbeat_grace 6`", run_doctor())
    ceph.run_command("ceph", "config", "set", "global", "osd_heartbeat_grace", 30)
    assert "about 36 s to notice a silent OSD" in run_doctor()
    ceph.run_command("ceph", "config", "rm", "global", "osd_heartbeat_grace")

    assert lab.run_cli("datastore", "set", "ceph", "--keyring", "/missing").returncode == 0
    wait_until(lambda: "unusable on r1-h1, r2-h1, r3-h1: cannot connect to Ceph as client.qfence "
               "with the keyring /missing" in lab.run_cli("datastore", "list").stdout)
    assert lab.run_cli("datastore", "test", "ceph").returncode == 1


def test_guest_has_no_barrier_while_a_local_lock_owner_has_no_watch(start_lab, ceph, name):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    declare_datastore(lab, ceph)
    xml = ceph.create_guest(name)
    with ceph.hold_lock_without_watch(name):
        add_vm(lab, name, xml)
        wait_for_state(lab, name, "running")
        assert lab.get_json("/v1/datastores/ceph")["unprotected_vms"] == [name]
    wait_until(lambda: lab.get_json("/v1/datastores/ceph")["unprotected_vms"] == [])
