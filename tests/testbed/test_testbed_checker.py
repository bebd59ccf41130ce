"""The testbed's recorder and checker, on constructed records. No machine is booted."""

import json
import struct

import pytest

from qfence_testbed.checker import check_run
from qfence_testbed.evidence import write_evidence
from qfence_testbed.known_issues import find_known_issues
from qfence_testbed.launch_control import is_late_through_emulation
from qfence_testbed.records import FAILED_READ_FLAG, RecordLog, read_records

NS_PER_S = 10**9
OLD, NEW = 11, 22


def make_writes(instance, begin_s, end_s, first_sequence, error_count=0):
    return [(time_s, instance, first_sequence + time_s - begin_s, error_count)
            for time_s in range(begin_s, end_s)]


def check_writes(directory, writes, restartable_instances=(OLD,), host_events=(),
                 nfs_reset_hosts=(), leases=(), has_block_jobs=False):
    """h1 loses the majority at 10 s, h2 starts the VM at 56 s, and the run ends at 200 s.
    `leases` are h1's times of arrival, times of logging and deadlines; its clock is 500 s ahead."""
    (directory / "work").mkdir()
    (directory / "work/h1-leases.csv").write_text("".join(
        f"{arrival_s * NS_PER_S},{(time_s + 500) * NS_PER_S},h1,1,{(deadline_s + 500) * NS_PER_S}\n"
        for arrival_s, time_s, deadline_s in leases))
    (directory / "work/records.csv").write_text("".join(
        f"{int(time_s * NS_PER_S)},vm1,{instance},{sequence},{error_count}\n"
        for time_s, instance, sequence, error_count in sorted(writes)))
    starts = [{"time_ns": time_s * NS_PER_S, "type": "vm", "revision": epoch, "vm": "vm1",
               "host": f"h{epoch}", "state": state, "epoch": epoch}
              for time_s, epoch, state in ((0, 1, "starting"), (1, 1, "running"),
                                           (56, 2, "starting"))]
    (directory / "work/h2-events.jsonl").write_text(
        "".join(json.dumps(row) + "\n" for row in (*starts, *host_events)))
    (directory / "faults.jsonl").write_text(json.dumps({
        "action": "partition", "hosts": ["h1"], "cuts_majority": True,
        "begin_ns": 10 * NS_PER_S, "applied_ns": 10 * NS_PER_S}) + "\n")
    write_evidence(directory, {
        "lease_ms": 45000, "start_ns": 5 * NS_PER_S, "end_ns": 200 * NS_PER_S,
        "vms": [{"name": "vm1", "boot_ms": 0}], "scenario_failures": [],
        "restartable_instances": restartable_instances, "resettable_hosts": [],
        "has_block_jobs": has_block_jobs, "nfs_reset_hosts": nfs_reset_hosts,
        "options": {"nfs_lease_s": 90}})
    return check_run(directory)


def get_violated_checks(summary):
    return {name for name, violations in summary["violations"].items() if violations}


BEFORE = make_writes(OLD, 1, 40, 1)
AFTER = make_writes(NEW, 70, 200, 40)


def test_recovery_passes_and_is_timed_from_its_fault(tmp_path):
    summary = check_writes(tmp_path, BEFORE + AFTER)
    assert summary["passed"]
    (row,) = summary["interruptions"]
    assert (row["new_host"], row["start_issued_s"], row["next_write_s"]) == ("h2", 46, 60)


@pytest.mark.parametrize("has_block_jobs, first_sequence, expected_checks", [
    (False, 40, {"no_lost_write"}), (True, 40, set()), (True, 39, {"no_lost_write"})])
def test_copy_of_a_record_is_no_lost_write_only_in_a_run_with_block_jobs(
        tmp_path, has_block_jobs, first_sequence, expected_checks):
    writes = BEFORE + [(5.5, OLD, 2, 0)] + make_writes(NEW, 70, 200, first_sequence)
    summary = check_writes(tmp_path, writes, has_block_jobs=has_block_jobs)
    assert get_violated_checks(summary) == expected_checks


@pytest.mark.parametrize("writes, expected_checks", [
    (BEFORE + AFTER + [(80.5, OLD, 40, 0)], {"P1", "P2", "no_lost_write"}),
    (make_writes(OLD, 1, 57, 1) + make_writes(NEW, 70, 200, 57), {"P2"}),
    (BEFORE + make_writes(NEW, 131, 200, 40), {"P3"}),
    (BEFORE + make_writes(NEW, 70, 190, 40), {"P3"}),
    (BEFORE, {"P3"}),
    (BEFORE + make_writes(NEW, 70, 200, 40, FAILED_READ_FLAG), {"P3", "no_collateral_damage"}),
    (BEFORE + make_writes(NEW, 70, 200, 39), {"no_lost_write"}),
    (BEFORE + make_writes(NEW, 70, 200, 40, error_count=1), {"no_collateral_damage"})])
def test_each_violation_is_found(tmp_path, writes, expected_checks):
    assert get_violated_checks(check_writes(tmp_path, writes)) == expected_checks


@pytest.mark.parametrize("leases, expected_text", [
    ([(9, 9, 20), (20, 19, 30), (35, 29, 55)], ""),
    ([(9, 9, 38)], "vm1: h1 wrote at 34.0"),
    ([(9, 9, 20), (22, 22, 55)], "vm1: h1 wrote at 16.0"),
    ([(9, 9, 40), (39, 39, 57)], "vm1 was started on h2 at 51.0")])
def test_logged_deadline_bounds_writes_and_starts(tmp_path, leases, expected_text):
    violations = check_writes(tmp_path, BEFORE + AFTER, leases=leases)["violations"]["P2"]
    assert len(violations) == bool(expected_text)
    assert "".join(violations).startswith(expected_text)


def test_restart_of_a_healthy_vm_is_a_violation(tmp_path):
    summary = check_writes(tmp_path, BEFORE + AFTER, restartable_instances=())
    assert get_violated_checks(summary) == {"no_collateral_damage"}


def test_unexpected_reset_is_a_violation(tmp_path):
    reset = {"time_ns": 50 * NS_PER_S, "type": "host", "host": "h3", "event": "reset"}
    summary = check_writes(tmp_path, BEFORE + AFTER, host_events=[reset])
    assert get_violated_checks(summary) == {"no_collateral_damage"}


@pytest.mark.parametrize("writes, reset_hosts, expected_issues", [
    (BEFORE + AFTER, ["h1"], ["known-C5"]),
    (BEFORE + AFTER, ["h1", "h1"], []),
    (BEFORE + AFTER, ["h1", "h3"], []),
    (BEFORE, ["h1"], [])])
def test_nfs_reset_fails_the_run_and_excuses_no_other_violation(tmp_path, writes, reset_hosts,
                                                                expected_issues):
    summary = check_writes(tmp_path, writes, nfs_reset_hosts=["h1"], host_events=[
        {"time_ns": time_s * NS_PER_S, "type": "host", "host": host, "event": "reset"}
        for time_s, host in zip((80, 150), reset_hosts)])
    assert not summary["passed"]
    assert find_known_issues(summary["violations"]) == expected_issues


@pytest.mark.parametrize("last_refusal_s, first_write_s, expected_issues", [
    (99, 135, ["known-D6"]), (58, 135, []), (99, 180, []), (170, 180, [])])
def test_nfs_lease_explains_only_the_wait_within_it(tmp_path, last_refusal_s, first_write_s,
                                                    expected_issues):
    summary = check_writes(
        tmp_path, make_writes(OLD, 1, 11, 1) + make_writes(NEW, first_write_s, 200, 11),
        host_events=[{"time_ns": time_s * NS_PER_S, "type": "vm", "revision": time_s, "vm": "vm1",
                      "host": "h2", "state": "waiting", "epoch": 2,
                      "reason": "another process holds the lock on its disk"}
                     for time_s in range(57, last_refusal_s + 1)])
    assert get_violated_checks(summary) == {"P3"}
    assert find_known_issues(summary["violations"]) == expected_issues


@pytest.mark.parametrize("first_write_s, control_launch_s, error_count, is_explained", [
    (140, 36, 0, True), (140, 35, 0, False), (140, 0, 0, False), (140, 90, 1, False),
    (100, 90, 0, False), (147, 36, 0, False)])
def test_slow_control_launch_explains_only_a_late_restart(tmp_path, first_write_s, control_launch_s,
                                                          error_count, is_explained):
    summary = check_writes(tmp_path, make_writes(OLD, 1, 11, 1) +
                           make_writes(NEW, first_write_s, 200, 11, error_count))
    assert is_late_through_emulation(
        summary | {"control_launch_s": control_launch_s}) == is_explained


def test_slow_control_launch_explains_no_late_start():
    row = {"is_restart": True, "last_start_issued_s": 110, "next_write_s": 140}
    assert not is_late_through_emulation(
        {"interruptions": [row], "violations": {"P3": ["vm1"]}, "control_launch_s": 90})


def test_log_skips_a_copied_record_but_not_one_that_replaces_a_newer(tmp_path):
    first, second = (struct.pack("<8s16sQII", b"QFWRITE!", b"vm1", OLD, sequence, 0).ljust(512)
                     for sequence in (1, 2))
    log = RecordLog(tmp_path / "records.csv")
    log.log_change(bytes(1024), first + second)
    log.log_change(first + second, first + second)
    log.log_change(bytes(512), first)
    log.log_change(second, first)
    assert [record.sequence for record in read_records(tmp_path / "records.csv")] == [1, 2, 1]
