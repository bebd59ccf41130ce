"""The fixed seeds of the deterministic simulator, and the deliberate bugs that it must catch."""

import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from qfence_lab.processes import get_program_path

pytestmark = pytest.mark.cpu_bound

MUTANTS = sorted(tomllib.loads(Path(__file__).with_name("mutants.toml").read_text()))
# Random seeds reach these too rarely for a quick run, or a second safeguard hides them.
# lab/docs/simulation.md says what catches each.
RARELY_CAUGHT_MUTANTS = {
    "lease_assumed_lease_never_raised",
    "lease_configuration_ignored",
    "lease_deadline_from_acknowledgement",
    "lease_grant_before_catch_up",
    "node_retry_after_snapshot",
    "placement_begins_one_queued_migration",
    "raft_cold_start_with_bare_majority",
    "raft_commit_old_term_by_count",
    "raft_count_empty_disk",
    "raft_election_ignores_pending_vote",
    "raft_ignore_boot_id",
    "raft_recover_without_barrier",
    "raft_trust_disk_behind_mark",
    "raft_vote_before_fsync",
    "short_lease_accepts_late_enable",
    "short_lease_backing_image_ignored",
    "short_lease_begins_before_deadline_is_short",
    "short_lease_creates_slot_before_disable",
    "short_lease_decreased_delay_applies_at_once",
    "short_lease_earlier_configuration_ignored",
    "short_lease_earlier_mark_counts",
    "short_lease_earlier_win_counts",
    "short_lease_exceeds_long_lease",
    "short_lease_extension_without_keepalive",
    "short_lease_follows_policy_length",
    "short_lease_marks_without_probe_period",
    "short_lease_multi_step_slot_ignored",
    "short_lease_no_stall_grace",
    "short_lease_nvram_datastore_ignored",
    "short_lease_nvram_not_inspected",
    "short_lease_one_mark_suffices",
    "short_lease_overtaken_enable_takes_decreased_delay",
    "short_lease_pool_slots_share_probes",
    "short_lease_releases_before_fence_is_confirmed",
    "short_lease_releases_uncovered_vm",
    "short_lease_send_time_from_reply",
    "short_lease_silence_threshold_is_the_delay",
    "short_lease_unlisted_server_counts",
    "short_lease_win_ignores_last_keepalive",
    "watchdog_acknowledges_arm_early",
    "watchdog_forgets_withdrawal",
    "watchdog_relaunches_epoch",
    "watchdog_withdraws_admitted_epoch",
}
# The bugs that violate no safety promise, and the report that each must cause.
REPORTS_BY_MUTANT = {
    "guest_devices_not_reported": "starts without its overlay",
    "nfs_replacement_committed_after_join": "cascade: a storage fence hits",
    "service_link_handover_awaits_migration": "has not moved",
    "service_link_handover_awaits_shutdown": "has not moved",
    "service_link_handover_never_due": "has not moved",
    "service_link_requires_every_link": "the loss of all but one service link stopped healthy VM",
    "service_link_timer_survives_outage": "an outage of all service links stopped healthy VM",
    "transport_ignores_key_mismatch": "P3: two minutes after the (heal|override),",
    "upgrade_gate_admits_newer_request": "would skip a part of",
}
# Each lost an overlay in an earlier version.
SNAPSHOT_MUTANTS = ["guest_devices_acknowledged_by_value", "guest_devices_dropped_after_timeout",
                    "guest_devices_reordered"]
# The report that each must cause in the runs of `--only fast-fences`.
FAST_FENCE_MUTANTS = {name: "P[12]:" for name in MUTANTS if name.startswith("fast_fence_")} | {
    "fast_fence_launches_before_nfs_replacement": "cascade: a storage fence hits",
    "fast_fence_reinstates_live_host": "cascade: a fence reinstates",
    "fast_fence_reinstates_rejoined_host": "cascade: a fence reinstates",
}
# The report that each must cause in the runs of `--only boot-storms`.
BOOT_STORM_MUTANTS = {"boot_storm_forgotten_by_new_leader": "has not written",
                      "boot_due_guests_share_storage": "has not written",
                      "boot_deadline_counts_from_start": "P3:",
                      "boot_dependent_never_yields": "waits for its dependency"}
HARMLESS_MUTANT = "leader_fences_disarmed_host"
SAFETY_MUTANTS = set(MUTANTS) - {*RARELY_CAUGHT_MUTANTS, *REPORTS_BY_MUTANT, *SNAPSHOT_MUTANTS,
                                 *FAST_FENCE_MUTANTS, *BOOT_STORM_MUTANTS, HARMLESS_MUTANT}


def run_simulator(*arguments):
    command = ["nice", "-n", "19", get_program_path("qfence-simulate"), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=7200)


@pytest.mark.long
@pytest.mark.parametrize("size_arguments", [
    ("--count", 2000), ("--count", 100, "--hosts", 13), ("--count", 2, "--hosts", 80),
    ("--count", 300, "--only", "background-tasks"), ("--count", 300, "--only", "fast-fences"),
    ("--count", 200, "--only", "boot-storms")])
def test_fixed_seeds_keep_every_promise(size_arguments):
    result = run_simulator("--seed", 1, "--jobs", 4, *size_arguments)
    assert result.returncode == 0, result.stdout
    assert f"{size_arguments[1]} passed, 0 failed" in result.stdout


@pytest.mark.parametrize("seed", [800106926, 800239814, 800807698, 800974422])
def test_late_registration_of_a_dead_daemon_readmits_no_fenced_guest(seed):
    result = run_simulator("--seed", seed)
    assert result.returncode == 0, result.stdout


def test_packet_loss_does_not_restart_the_timer_of_a_service_link_handover():
    result = run_simulator("--seed", 7086900907)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("seed", [12517, 12732, 13599])
def test_guest_with_a_deep_queue_starves_no_due_boot_loader(seed):
    result = run_simulator("--only", "boot-storms", "--seed", seed)
    assert result.returncode == 0, result.stdout


def test_seeds_replay_exactly_on_any_number_of_threads():
    traces = [run_simulator("--seed", 7, "--trace").stdout for _ in range(2)]
    assert "FAULT" in traces[0]
    assert traces[0] == traces[1]
    totals = [run_simulator("--count", 50, "--jobs", job_count).stdout for job_count in (1, 3)]
    assert totals[0] == totals[1]


@pytest.mark.parametrize("mutant", sorted(SAFETY_MUTANTS))
def test_deliberate_bug_violates_a_safety_promise(mutant):
    # A mutant can also prevent progress, which ends a seed before it violates a promise.
    result = run_simulator(
        "--mutant", mutant, "--hosts", 3, "--count", 20000, "--jobs", 4, "--max-failures",
        12 if mutant == "watchdog_cancels_reset_on_kill" else 4
    )
    assert result.returncode == 1
    assert re.search(r"hosts: (P[1245]:|P3: host \d+ is overcommitted)", result.stdout)


@pytest.mark.parametrize("mutant", REPORTS_BY_MUTANT)
def test_deliberate_bug_causes_its_report(mutant):
    result = run_simulator("--mutant", mutant, "--hosts", 3,
                           "--count", 2000, "--jobs", 4, "--max-failures", 1)
    assert re.search(REPORTS_BY_MUTANT[mutant], result.stdout), result.stdout


@pytest.mark.parametrize("mutant", SNAPSHOT_MUTANTS)
def test_snapshot_runs_detect_the_loss_of_an_overlay(mutant):
    result = run_simulator("--mutant", mutant, "--only", "snapshots", "--hosts", 3,
                           "--count", 2000, "--jobs", 4, "--max-failures", 1)
    assert "without its overlay" in result.stdout


@pytest.mark.parametrize("mutant", FAST_FENCE_MUTANTS)
def test_fast_fence_runs_detect_the_deliberate_bug(mutant):
    result = run_simulator("--mutant", mutant, "--only", "fast-fences", "--hosts", 3,
                           "--count", 2000, "--jobs", 4, "--max-failures", 1)
    assert re.search(FAST_FENCE_MUTANTS[mutant], result.stdout), result.stdout


@pytest.mark.parametrize("mutant", BOOT_STORM_MUTANTS)
def test_boot_storm_runs_detect_the_deliberate_bug(mutant):
    result = run_simulator("--mutant", mutant, "--only", "boot-storms", "--hosts", 5,
                           "--count", 200, "--jobs", 4, "--max-failures", 1)
    assert BOOT_STORM_MUTANTS[mutant] in result.stdout, result.stdout


def test_state_machine_alone_refuses_the_fence_of_a_disarmed_host():
    result = run_simulator("--mutant", HARMLESS_MUTANT, "--hosts", 3, "--count", 500, "--jobs", 4)
    assert result.returncode == 0, result.stdout
    assert "fenced_refused_for_disarmed_host" in result.stdout


def test_no_deliberate_bug_is_in_a_production_program():
    assert len(MUTANTS) >= 15
    for program in ("qfenced", "qfence-watchdog"):
        content = get_program_path(program).read_bytes()
        assert [name for name in [*MUTANTS, "is_mutant_enabled"] if name.encode() in content] == []
