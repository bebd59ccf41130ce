"""Checks each Spin model in spec/ exhaustively, and expects a violation from each variant."""

import re

import pytest

pytestmark = pytest.mark.cpu_bound

# Model name to the values of BUG, each of which drops one rule.
VARIANTS = {
    "ceph": """clients_listed listing_fences_healthy resume_before_record hot_plug_not_recorded
               record_after_revoke record_removed_at_exit fence_before_commit timeout_confirms
               successor_created_early expiry_not_read fallback_without_drain
               rejection_is_reachable""",
    "scsi": """register_without_commit permission_reused stale_report_accepted cleared_before_reply
               fence_ignores_registration preempt_before_commit preemption_skips_drain
               keys_not_read report_after_closure absent_key_skips_drain abort_trusted_by_default
               confirmation_is_reachable""",
    "iscsi_fence": """sessions_not_compared compared_after_preemption reinstated_before_preemption
                      spare_not_reinstated refused_login_counts any_target_trusted
                      live_host_reinstated early_start_is_reachable""",
    "sectors": """blocks_reused one_block_for_both read_only_before_write read_before_completion
                  cached_read probe_reports_own_side no_winner_is_reachable winner_is_reachable""",
    "grant_record": """send_before_record unrecorded_grant_counts missing_record_means_no_grant
                       first_daemon_by_empty_tmpfs inherited_bound_not_recorded
                       inherited_expiry_recorded record_trusted_without_feature
                       record_of_previous_boot record_on_slewed_clock
                       grant_before_state_is_read suspicion_not_recorded restart_assumes_grant
                       report_after_restart_is_reachable downgrade_is_reachable""",
    "power_loss": """leader_uptime_suffices wall_clock_measures_outage cold_start_proves_expiry
                     grant_before_catch_up suspicion_restarts_at_recovery
                     immediate_fence_is_reachable""",
    "stall": """no_grace grace_of_half_lease grace_only_after_lease_loss grace_ends_when_heard
                grace_restarts_on_election grace_lost_on_restart no_grace_limit
                leader_decides_alone late_return_is_reachable recovery_after_stall_is_reachable""",
    "service_link": """majority_not_required timer_pauses no_timer_limit timeout_below_lag
                       destination_without_link destination_not_reserved
                       stop_before_destination handover_not_rechecked
                       link_required_for_every_start handover_is_reachable
                       restart_on_source_is_reachable""",
    "fencing": """minority_of_grants minority_of_reports no_fence_margin grant_after_revoke
                  grant_before_catch_up no_assumed_lease report_before_durable
                  catch_up_not_durable deadline_from_acknowledgement grant_for_previous_run
                  renewal_after_abandonment""",
    "conditional_report": """term_ignored index_ignored report_before_durable term_not_durable
                             refusal_ends_with_term grant_before_recovery fence_is_reachable""",
    "membership": """configuration_ignored earlier_configurations_ignored
                     uncommitted_majority_alone revoked_holder_renews""",
    "lease_length": """granted_length_ignored own_length_ignored old_length_grants_kept
                       assumed_lease_has_current_length assumed_lease_not_extended""",
    "lease_decreases": "request_between_decision_and_entry expiry_not_awaited expiry_is_reachable",
    "retraction": """grant_while_reporting wait_covers_one_way resume_is_reachable
                     revocation_after_retraction_is_reachable""",
    "recovery": """no_recovery no_barrier barrier_of_previous_boot barrier_not_committed
                   barrier_not_stored cold_start_with_majority recovery_is_reachable
                   cold_start_is_reachable""",
    "withdrawal": """agent_confirms epoch_not_barred admitted_epoch_confirmed
                     stopped_epoch_confirmed withdrawal_stops_instance leader_assumes_withdrawal
                     cause_kept_by_agent withdrawal_is_reachable refusal_is_reachable""",
    "pause": """resume_on_contact final_deadline_while_frozen no_freeze grant_after_revoke
                resume_is_reachable""",
    "aggregation": """refusal_ignored renewal_joins_open_round answer_of_earlier_round
                      age_of_oldest_renewal""",
}


def check_model(run_verifier, model, bug):
    """Returns the verifier's output. It says "too small" if the search reaches its depth limit."""
    if model == "aggregation":  # Only here does a breadth-first search find the violations sooner.
        return run_verifier(model, bug, ["-DBFS"], ["-E", "-w23"])
    return run_verifier(model, bug, ["-DSAFETY"], ["-E", "-m1000000", "-w23"])


@pytest.mark.parametrize("model", VARIANTS)
def test_model_has_no_violation(model, run_verifier):
    output = check_model(run_verifier, model, "none")
    assert "errors: 0" in output
    assert not re.search("not completed|too small|out of memory", output)


@pytest.mark.parametrize(
    ("model", "bug"), [(model, bug) for model, bugs in VARIANTS.items() for bug in bugs.split()])
def test_variant_has_violation(model, bug, run_verifier):
    assert "assertion violated" in check_model(run_verifier, model, bug)
