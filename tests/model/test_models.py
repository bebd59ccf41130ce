"""Checks each Spin model in spec/ exhaustively, and expects a violation from each variant."""

import re
import subprocess
from pathlib import Path

import pytest

SPEC_DIRECTORY = Path(__file__).parents[2] / "spec"

# Model name to the values of BUG, each of which drops one rule.
VARIANTS = {
    "ceph": """clients_listed listing_fences_healthy resume_before_record hot_plug_not_recorded
               record_after_revoke record_removed_at_exit fence_before_commit timeout_confirms
               successor_created_early expiry_not_read fallback_without_drain
               rejection_is_reachable""",
    "scsi": """register_without_commit permission_reused stale_report_accepted cleared_before_reply
               fence_ignores_registration preempt_before_commit preempt_without_abort
               absent_key_skips_drain keys_not_read confirmation_is_reachable""",
    "fencing": """minority_of_grants minority_of_reports no_fence_margin grant_after_revoke
                  grant_before_catch_up no_assumed_lease report_before_durable
                  catch_up_not_durable deadline_from_acknowledgement grant_for_previous_run
                  renewal_after_abandonment""",
    "membership": """configuration_ignored earlier_configurations_ignored
                     uncommitted_majority_alone revoked_holder_renews""",
    "lease_length": """granted_length_ignored own_length_ignored old_length_grants_kept
                       assumed_lease_has_current_length assumed_lease_not_extended""",
    "recovery": """no_recovery no_barrier barrier_of_previous_boot barrier_not_committed
                   barrier_not_stored cold_start_with_majority recovery_is_reachable
                   cold_start_is_reachable""",
    "pause": """resume_on_contact final_deadline_while_frozen no_freeze grant_after_revoke
                resume_is_reachable""",
    "aggregation": """refusal_ignored renewal_joins_open_round answer_of_earlier_round
                      age_of_oldest_renewal""",
}


def check_model(model, bug, directory):
    """Returns the verifier's output. A breadth-first search has no depth limit to exceed."""
    for command in (["spin", f"-DBUG={bug}", "-a", SPEC_DIRECTORY / f"{model}.pml"],
                    ["gcc", "-O1", "-w", "-DBFS", "-DNOREDUCE", "-o", "pan", "pan.c"],
                    ["./pan", "-E", "-w23"]):
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    print(result.stdout)
    return result.stdout


@pytest.mark.parametrize("model", VARIANTS)
def test_model_has_no_violation(model, tmp_path):
    output = check_model(model, "none", tmp_path)
    assert "errors: 0" in output
    assert not re.search("not completed|too small|out of memory", output)


@pytest.mark.parametrize(
    ("model", "bug"), [(model, bug) for model, bugs in VARIANTS.items() for bug in bugs.split()])
def test_variant_has_violation(model, bug, tmp_path):
    assert "assertion violated" in check_model(model, bug, tmp_path)
