"""Open bugs of the recorded events."""

from known_issue import check_promise, mark_known_issue
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_command_outcomes import repeat_drain_after_failed_starts
from test_datastores import run_checked


@mark_known_issue("hosts do not report a freeze after its end")
def test_blackout_that_paused_the_vms_leaves_an_event(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=3))

    def get_status():
        return lab.get_json("/v1/status", via="r1-h1")

    revision = get_status()["revision"]
    lab.inject("blackout", hosts=["all"])
    wait_until(lambda: get_status()["paused"])
    lab.inject("heal")
    wait_until(lambda: not (status := get_status())["paused"] and not status["stale"])
    check_promise("paused" in str(lab.get_json(f"/v1/events?after={revision}")["events"]))


@mark_known_issue("a move's outcome is lost with the VM's history and the host's events")
def test_repeated_move_succeeds_after_its_events_are_evicted(start_unchecked_lab, tmp_path):
    lab = start_unchecked_lab(make_small_fleet(3, vm_count=1, lease_ms=None))
    command = ["vm", "relocate", "vm-1", "--idempotency-key", "move", "--wait"]
    run_checked(lab, *command)
    for _ in range(4):
        run_checked(lab, "vm", "restart", "vm-1", "--wait")
    (tmp_path / "vms.csv").write_text("name,memory_mib,vcpus,enabled\n" + "".join(
        f"idle-{index},1,1,false\n" for index in range(8200)))  # A host keeps 8,192 events.
    run_checked(lab, "vm", "apply", tmp_path / "vms.csv")
    result = lab.run_cli(*command)
    assert result.returncode == 0 or "no longer recorded" in result.stderr, result.stderr
    check_promise(result.returncode == 0)


@mark_known_issue("the VM's run on another host is lost with its history and the host's events")
def test_repeated_drain_ignores_a_vm_whose_history_has_only_failed_starts(tmp_path):
    check_promise(repeat_drain_after_failed_starts(tmp_path, events=[]) == 0)
