"""The Spin models of the freeze, the device and the short lease, with each variant's verdict."""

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
    ("nfs_fence", "holds"): "none",
    ("nfs_fence", "has_hit_healthy_guest"): """
        fence_before_revoke confirmation_without_commit commit_after_join
        commit_over_unspent_replacement launch_ignores_replacement timeout_counts_as_spent
        client_id_reused""",
    ("nfs_fence", "is_goal_reached"): """
        freed_lock_is_reachable launch_after_late_confirmation_is_reachable""",
    ("image_coverage", "holds"): "none",
    ("image_coverage", "has_second_writer"): """
        nvram_not_inspected inspection_of_version_2_counts tpm_state_counts rbd_backing_image_counts
        unlisted_server_counts commit_without_lock successor_ignores_lock""",
    ("image_coverage", "is_goal_reached"): """
        nfs_nvram_start_is_reachable rbd_nvram_start_is_reachable nfs_backing_start_is_reachable""",
    ("disk_switch", "holds"): "none",
    ("disk_switch", "has_second_writer"): "write_before_claim claim_ignores_owner",
    ("disk_switch", "has_lost_write"): """
        switch_without_pause resume_before_commit label_only_after_switch
        switch_label_has_a_revision labels_are_reordered restore_ignores_label""",
    ("disk_switch", "is_goal_reached"): "restore_after_switch_is_reachable",
    ("symlink", "holds"): "none",
    ("symlink", "has_two_winners"): "existing_name_counts link_removed_early asynchronous_export",
    ("symlink", "has_no_winner"): "status_decides",
    ("symlink", "is_goal_reached"): "winner_after_retransmission_is_reachable",
    ("device", "holds"): "none",
    ("device", "has_written_after_deadline"): "exit_not_counted",
    ("device", "has_reset_running_host"): "late_extension_accepted",
    ("device", "has_unfenced_lease"): "lease_with_failing_device",
    ("device", "is_goal_reached"): "stop_after_countdown_began_is_reachable",
    ("short_deadline", "holds"): "none slot_rolled_back lease_below_short_lease",
    ("short_deadline", "has_started_before_deadline"): """
        long_deadline_retracted advance_without_win advance_beyond_long_lease
        enable_before_short_deadline win_after_abandonment ordinary_revoke_uses_short_lease
        length_from_setting deadline_exceeds_long_lease""",
    ("short_deadline", "has_written_after_deadline"): """
        retraction_after_keepalive extension_without_keepalive""",
    ("short_deadline", "has_second_writer"): "no_margin uncovered_vm_released_early",
    ("short_deadline", "is_goal_reached"): """
        early_start_is_reachable thaw_after_deadline_is_reachable
        start_soon_after_win_is_reachable""",
    ("short_grants", "holds"): "none",
    ("short_grants", "has_lease_after_fence"): """
        send_time_from_reply send_time_from_deadline grant_time_from_expiry
        only_leased_renewals_recorded minority_of_reports report_before_revoke
        restart_forgets_grant""",
    ("short_grants", "is_goal_reached"): "fence_after_restart_is_reachable",
    ("slot", "holds"): "none",
    ("slot", "has_long_lease_after_revoke"): """
        unconditional_alive unconditional_mark generation_decreases mark_retracted
        enable_on_long_lease generation_replaces_mark late_enable_accepted earlier_alive_counts
        alive_counts_when_sent unlisted_slot_counts disable_counts_when_sent
        earlier_disable_counts disable_after_revoke earlier_mark_counts mark_counts_when_sent
        one_mark_suffices revoke_ignores_generation slot_rolled_back""",
    ("slot", "is_goal_reached"): """
        early_revoke_is_reachable split_result_is_reachable late_mark_repair_is_reachable""",
    ("short_timeline", "holds"): "none ipmi ipmi_on_nfs fastest decreased_delay overtaken_enable",
    ("short_timeline", "has_needless_pause"): """
        below_fastest no_slot alive_at_freeze slow_slot_write ipmi_wins_at_half_freeze_age
        ipmi_on_nfs_relies_on_win""",
    ("short_timeline", "is_start_late"): """
        short_lease_of_12_s generation_after_a_minute timers_restart_on_election ceph_rack_fence""",
    ("short_timeline", "has_needless_restart"): """
        threshold_of_10500_ms renewal_each_second no_retries no_stall_grace no_probe
        revoke_without_mark ineligible_host_enabled storage_grace_of_4500_ms
        writer_awaits_backoff decreased_delay_applies_at_once
        overtaken_enable_takes_decreased_delay""",
    ("short_timeline", "is_goal_reached"): "pause_is_reachable restart_after_11_s_is_reachable",
    ("short_composition", "holds"): "none",
    ("short_composition", "has_second_writer"): """
        earlier_configuration_ignored restart_forgets_grant early_fence_while_disarmed
        overtaking_disable_not_recorded enable_ignores_incarnation
        disable_of_previous_incarnation create_before_disable confirm_off_skips_mark
        confirm_off_skips_deadline""",
    ("short_composition", "is_goal_reached"): """
        early_fence_after_change_is_reachable early_fence_after_arm_is_reachable
        early_fence_after_join_is_reachable""",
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
