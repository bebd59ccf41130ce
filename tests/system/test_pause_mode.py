"""An outage of the whole network costs a pause and no cold boot, on storage without epochs too."""

import tempfile
import time

import pytest

from libvirt_guests import add_vm, create_file_guest, find_pids, wait_for_state
from qfence_lab.block_service import BlockService
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state


@pytest.fixture
def memory_images(monkeypatch):
    """Puts the block service on tmpfs, where no other process's disk writes delay a flush."""
    initialize = BlockService.__init__

    def initialize_with_link(service, directory, *arguments):
        directory.parent.mkdir(parents=True, exist_ok=True)
        directory.symlink_to(image_directory)
        initialize(service, directory, *arguments)

    with tempfile.TemporaryDirectory(prefix="qfence-", dir="/dev/shm") as image_directory:
        monkeypatch.setattr(BlockService, "__init__", initialize_with_link)
        yield


def make_document(mode="audit", **cluster):
    return make_small_fleet(3, vm_count=3, **cluster) | {"storage": {"mode": mode}}


def assert_every_vm_paused_and_resumed(evidence):
    assert not evidence.get_fenced_hosts() and not evidence.get_host_events("reset")
    heal_ns = evidence.get_faults("end")[-1]["begin_ns"]
    assert len(evidence.instances) == 3
    for (instance,) in evidence.instances.values():
        deadline_ns = max(row.deadline_ns for row in evidence.leases[instance.host]
                          if row.time_ns < heal_ns)
        assert deadline_ns < heal_ns < instance.find_write_after(deadline_ns)


@pytest.mark.parametrize("hypervisor, lease_ms, outage_s", [
    ("simvm", None, 90),
    # A guest has 0.5 s to drain, so this lab runs apart from the small ones.
    pytest.param("libvirt", 8000, 16, marks=pytest.mark.large_lab)])
@pytest.mark.long
@pytest.mark.usefixtures("memory_images")
def test_network_outage_pauses_and_resumes_every_vm(run_lab, hypervisor, lease_ms, outage_s):
    evidence = run_lab(make_document(hypervisor=hypervisor, lease_ms=lease_ms),
                       duration_s=outage_s + 10,
                       events=[make_event(1, "blackout", hosts=["all"], for_s=outage_s)])
    assert_every_vm_paused_and_resumed(evidence)
    assert not evidence.get_interrupted_vms()


def test_status_shows_tolerated_blackout(start_lab):
    lab = start_lab(make_document(lease_ms=None, failover_delay_ms=0))
    assert lab.get_json("/v1/status")["on_lease_loss"] == "pause"
    assert 20_000 < wait_until(lambda: lab.get_json("/v1/status")["tolerated_blackout_ms"]) < 40_000


def test_past_blackout_does_not_lower_tolerated_blackout(start_lab):
    lab = start_lab(make_document(lease_ms=20_000))
    lab.inject("blackout", hosts=["all"])
    time.sleep(12)
    lab.inject("heal")

    def is_near_miss_shown_with_full_blackout():
        status = lab.get_json("/v1/status")
        return (any((rack["min_lease_slack_ms"] or 0) < 6000 for rack in status["racks"])
                and (status["tolerated_blackout_ms"] or 0) > 12_000)

    wait_until(is_near_miss_shown_with_full_blackout, timeout_s=30)


def test_vms_with_hung_writes_are_blocked_and_resume(run_lab):
    # The storage returns first, and would apply a write that the freeze had left behind.
    evidence = run_lab(make_document(), duration_s=22, events=[
        make_event(1, "partition", hosts=["all"], peers=[], storage=True, for_s=11),
        make_event(1, "blackout", hosts=["all"], for_s=14)])
    assert len(evidence.get_host_events("undrained")) == 3
    assert_every_vm_paused_and_resumed(evidence)


def test_stray_sigcont_resumes_no_frozen_vm(run_lab):
    evidence = run_lab(make_document(), duration_s=22, events=[
        make_event(1, "partition", hosts=["r1"], peers=[], storage=True, for_s=10),
        make_event(1, "blackout", hosts=["all"], for_s=14),
        make_event(12, "pause", hosts=["all"], for_s=0.5)])
    assert_every_vm_paused_and_resumed(evidence)


@pytest.mark.parametrize("mode", ["enforce", "audit"])
def test_frozen_vms_of_revoked_host_are_killed_and_never_resume(run_lab, mode):
    evidence = run_lab(make_document(mode), duration_s=25,
                       events=[make_event(1, "partition", hosts=["r2"], for_s=18)])
    assert evidence.get_fenced_hosts() == {"r2-h1"}
    assert evidence.get_host_events("frozen") and not evidence.get_host_events("thawed")
    assert evidence.get_host_events("joined", "r2-h1") and not evidence.get_host_events("reset")
    (vm,) = evidence.get_interrupted_vms()
    old, new = evidence.instances[vm]
    assert new.write_times_ns[0] < old.close_ns < evidence.end_ns
    assert not old.rejected_times_ns


def test_frozen_guest_releases_its_image_lock_to_its_successor(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=24000,
                                     io_drain_ms=3000))
    add_vm(lab, "guest", create_file_guest(lab, "guest")[0], initial_hosts=["r2"])
    wait_for_state(lab, "guest", "running")
    (old_pid,) = find_pids(lab, "guest")
    lab.inject("partition", hosts=["r2"])
    wait_until(lambda: get_process_state(old_pid) == "T")
    wait_until(lambda: (vm := lab.get_vms(via="r1")["guest"])["state"] == "running"
               and vm["host"] != "r2-h1", 120)
    assert old_pid not in find_pids(lab, "guest")
    evidence = lab.stop()
    assert not evidence.get_host_events("undrained") and not evidence.get_host_events("reset")


def test_relocation_waits_for_writes_that_the_network_holds(run_lab):
    document = make_document()
    document["vms"][0]["initial_hosts"] = ["r1"]
    evidence = run_lab(document, duration_s=18, events=[
        make_event(1, "hold_writes", hosts=["r1"], for_s=12),
        make_event(1.5, "request", op="relocate", vm="vm-1", to="r2-h1")])
    old, new = evidence.instances["vm-1"]
    assert evidence.get_faults("end")[0]["begin_ns"] < old.write_times_ns[-1] < new.open_ns
