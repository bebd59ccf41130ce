"""The Spin models of the freeze and the device. Each variant must break the expected property."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.cpu_bound

SPEC_DIRECTORY = Path(__file__).parents[2] / "spec"

# The model and the verdict to the values of BUG.
VARIANTS = {
    ("freeze", "holds"): "none",
    ("freeze", "has_written_after_deadline"): """
        sigstop_alone stop_event_counts io_status_ignored io_status_reset_by_resume
        block_job_ignored resume_outstanding fed_after_exit fed_as_frozen_after_resume
        resume_on_short_lease lease_of_new_incarnation""",
    ("freeze", "has_second_writer"): """
        lift_outstanding lift_outlives_watchdog transport_bypasses_block reload_opens_block
        death_opens_block stop_reported_at_exit queued_request_ignored lift_after_handover
        pin_lost_on_restart confirmed_fence_skips_drain""",
    ("freeze", "is_goal_reached"): """
        drained_resume_is_reachable blocked_resume_is_reachable resume_after_revoke_is_reachable
        live_handover_is_reachable recovery_while_frozen_is_reachable""",
    ("nfs_lock", "holds"): "none",
    ("nfs_lock", "no_progress"): """
        no_record record_by_leader record_written_once poller_death_ignored
        lost_lock_not_detected""",
    ("nfs_lock", "has_stopped_healthy"): """
        record_before_commit record_without_incarnation kill_on_poll_timeout""",
    ("nfs_lock", "has_waited_for_server_lease"): """
        block_before_kill block_covers_drained_datastore""",
    ("nfs_lock", "is_goal_reached"): "kill_by_record_is_reachable lock_expiry_is_reachable",
    ("device", "holds"): "none",
    ("device", "has_written_after_deadline"): "exit_not_counted",
    ("device", "has_reset_running_host"): "late_extension_accepted",
    ("device", "has_unfenced_lease"): "lease_with_failing_device",
    ("device", "is_goal_reached"): "stop_after_countdown_began_is_reachable",
}


def get_verdict(output):
    if match := re.search(r"assertion violated *!\((\w+)\)", output):
        return match[1]
    if "acceptance cycle (at" in output:
        return "no_progress"
    assert "errors: 0" in output and not re.search("not completed|too small|out of memory", output)
    return "holds"


@pytest.mark.parametrize(("model", "bug", "expected"), [
    (model, bug, verdict) for (model, verdict), bugs in VARIANTS.items() for bug in bugs.split()])
def test_variant_has_expected_verdict(model, bug, expected, run_verifier):
    if "\nltl " in (SPEC_DIRECTORY / f"{model}.pml").read_text():
        output = run_verifier(model, bug, [], ["-a"])
    else:
        output = run_verifier(model, bug, ["-DBFS"], ["-E", "-w22"])
    assert get_verdict(output) == expected, output
