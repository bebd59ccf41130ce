"""Each promise has samples that violate it, and similar ones that do not."""

import subprocess
import sys

import pytest
from sample_evidence import Sample, make_failover_sample, make_healthy_sample, to_ns

from qfence_lab.checker.connectivity import Connectivity
from qfence_lab.errors import LabError
from qfence_lab.evidence import Evidence
from qfence_lab.runner import check_evidence


def assert_violation(sample, promise, text):
    violations = sample.list_violations()
    assert any(line.startswith(promise) and text in line for line in violations), violations


def test_correct_failover_holds_and_reports_downtime(tmp_path):
    summary = make_failover_sample(tmp_path).compute_summary()
    assert summary["all_held"]
    assert summary["downtime_ms"]["p99"] == 8501
    assert summary["overhead_ms"]["p99"] == 501


def test_p1_detects_write_by_old_instance_after_new_one(tmp_path):
    assert_violation(make_failover_sample(tmp_path, last_write_s=12), "P1", "two writers")


def test_p1_detects_reused_epoch(tmp_path):
    assert_violation(make_failover_sample(tmp_path, new_epoch=1), "P1", "without a higher epoch")


def test_p1_detects_lost_data(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_write(9.9005, "vm-1", "h1", 1, marker=40)
    sample.add_write(11.6005, "vm-1", "h2", 2, marker=38)
    assert_violation(sample, "P1", "lost data")


def test_rejected_late_write_violates_p2_but_not_p1(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_write(13, "vm-1", "h1", 1, result="rejected")
    assert [line[:2] for line in sample.list_violations()] == ["P2"]
    sample.add_fault(2, "hold_writes", hosts=["h1"])
    assert sample.list_violations()
    sample.add_fault(12.9, "heal")
    assert not sample.list_violations()


@pytest.mark.parametrize("hold_s, write_times_s", [(2, [13, 13.25]), (12, [13])])
def test_p2_excuses_only_one_write_of_a_hold_that_began_within_the_lease(tmp_path, hold_s,
                                                                         write_times_s):
    sample = make_failover_sample(tmp_path)
    sample.add_fault(hold_s, "hold_writes", hosts=["h1"])
    sample.add_fault(12.9, "heal")
    for time_s in write_times_s:
        sample.add_write(time_s, "vm-1", "h1", 1, result="rejected")
    assert_violation(sample, "P2", "after its host's")


def test_p2_detects_write_after_deadline(tmp_path):
    assert_violation(make_failover_sample(tmp_path, last_write_s=11), "P2", "after its host's")


def test_p2_does_not_let_new_incarnation_cover_old_instance(tmp_path):
    sample = make_failover_sample(tmp_path, last_write_s=11.2)
    sample.add_fault(9, "heal")
    sample.add_leases("h1", 20, first_s=10, incarnation=2)
    assert_violation(sample, "P2", "after its host's")


@pytest.mark.parametrize("action", ["partition", "crash"])
def test_p2_detects_restart_before_deadline_without_overlapping_writes(tmp_path, action):
    sample = make_failover_sample(tmp_path, action, last_write_s=3.2, restart_s=10.9)
    assert_violation(sample, "P2", "before the deadline")


def test_p2_detects_early_fence(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_host_event(10.5, "h1", "fenced")
    assert_violation(sample, "P2", "declared fenced")


@pytest.mark.parametrize("restart_s, new_epoch, is_violation",
                         [(11.6, 1 << 52, False), (10.5, 1 << 52, True), (11.6, 2, True)])
def test_p2_separates_incarnations_only_after_a_restore(tmp_path, restart_s, new_epoch,
                                                        is_violation):
    sample = make_failover_sample(tmp_path, "crash", last_write_s=3.1, restart_s=restart_s,
                                  new_epoch=new_epoch)
    sample.add_leases("h1", 20, first_s=5)
    assert any(line.startswith("P2") for line in sample.list_violations()) == is_violation


def test_p2_detects_deadline_beyond_lease(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.leases.append((to_ns(20.5), "h2", 1, to_ns(28.6)))
    assert_violation(sample, "P2", "more than lease_ms ahead")


def test_p2_permits_relocation_within_lease(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_vm("vm-2")
    sample.add_instance("vm-2", "h1", 1, -1, 5)
    sample.add_instance("vm-2", "h2", 2, 5.1, 20)
    assert not sample.list_violations()


@pytest.mark.parametrize("restart_s", [123.2, None])
def test_p3_detects_late_or_missing_recovery(tmp_path, restart_s):
    sample = make_failover_sample(tmp_path, restart_s=restart_s, end_s=130)
    assert_violation(sample, "P3", "did not run within 120 s")


@pytest.mark.parametrize("end_s, restart_s, is_violation", [
    (5.9, 123.3, False), (5.9, 123.6, True), (10, 129.9, False), (10, 130.1, True)])
def test_p3_restarts_its_limit_only_after_a_long_quorum_loss(tmp_path, end_s, restart_s,
                                                             is_violation):
    sample = make_failover_sample(tmp_path, restart_s=restart_s, end_s=135)
    sample.add_fault(5.5, "blackout", hosts=["h2"])
    sample.add_fault(end_s, "end", event_index=1)
    assert any(line.startswith("P3") for line in sample.list_violations()) == is_violation


@pytest.mark.parametrize("state", ["queued", "error"])
def test_p3_does_not_restart_its_limit_in_the_queue_or_after_an_error(tmp_path, state):
    sample = make_failover_sample(tmp_path, restart_s=125, end_s=130)
    sample.add_placement(11.5, "vm-1", "", state)
    sample.add_placement(11.6, "vm-1", "h2", "starting", epoch=2)
    assert_violation(sample, "P3", "did not run within 120 s")


def test_p3_detects_slow_handover_from_a_host_without_storage(tmp_path):
    sample = make_healthy_sample(tmp_path, end_s=150)
    sample.add_vm("vm-2")
    sample.add_fault(3, "partition", hosts=["h1"], peers=[], storage=True)
    sample.add_instance("vm-2", "h1", 1, -1, 3)
    sample.add_instance("vm-2", "h2", 2, 143, 150)
    assert_violation(sample, "P3", "vm-2 did not write from 3.000 s to 143.001 s")


def test_crash_counts_as_unrecovered_before_the_lease_ends(tmp_path):
    sample = make_failover_sample(tmp_path, "crash", last_write_s=3.1, restart_s=None, end_s=6)
    assert sample.compute_summary()["unrecovered_vms"] == ["vm-1"]
    assert "1 of 1 VMs not recovered" in (tmp_path / "report.html").read_text()


def test_aborted_daemon_is_a_violation(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_host_event(5, "h2", "unexpected_exit", "qfenced: SIGABRT")
    assert_violation(sample, "no-cascade", "SIGABRT")


def test_blackout_explains_lost_leases_but_no_reset(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.leases = [row for row in sample.leases if row[0] <= to_ns(19)]
    sample.add_fault(19.2, "blackout", hosts=["h1", "h2", "h3"])
    sample.add_host_event(19.5, "h1", "lease_lost")
    assert not sample.list_violations()
    sample.add_host_event(19.6, "h2", "reset")
    assert_violation(sample, "no-cascade", "no fault explains reset of h2")


def test_fault_of_one_host_explains_no_revocation_of_another(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_host_event(10, "h1", "revoked")
    assert not sample.list_violations()
    sample.add_host_event(19, "h3", "revoked", "it did not confirm a stop")
    assert_violation(sample, "no-cascade", "no fault explains revoked of h3")


def test_p3_reports_unfinished_recovery_of_short_run_without_violation(tmp_path):
    summary = make_failover_sample(tmp_path, restart_s=None).compute_summary()
    assert summary["all_held"] and summary["unrecovered_vm_count"] == 1


def test_p3_detects_overcommit_by_running_instances(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_vm("large-1", memory_mib=1025)
    sample.add_instance("large-1", "h1", 1, 5, 20)
    assert_violation(sample, "P3", "memory_mib=2049 of 2048")


def test_p3_detects_overcommit_by_reservations(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_vm("large-1", memory_mib=1025)
    sample.add_placement(5, "large-1", "h1", "starting")
    assert_violation(sample, "P3", "overcommitted h1")


@pytest.mark.parametrize("memory_mib, is_violation", [(2048, True), (2049, False)])
def test_p3_detects_priority_inversion_only_if_queued_vm_fits(tmp_path, memory_mib, is_violation):
    sample = make_healthy_sample(tmp_path)
    sample.add_vm("high-1", "queued", memory_mib, priority=900)
    sample.add_vm("low-1", priority=100)
    sample.add_placement(15, "high-1", "", "queued")
    sample.add_placement(16, "low-1", "h2", "starting")
    assert any("queued high-1" in line for line in sample.list_violations()) == is_violation


def test_p3_detects_vm_left_queued_despite_free_capacity(tmp_path):
    sample = make_healthy_sample(tmp_path, end_s=30)
    sample.add_vm("vm-2", "queued")
    sample.add_placement(1, "vm-2", "", "queued")
    assert_violation(sample, "P3", "had capacity")


def test_p3_detects_queued_vm_without_reason(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_vm("huge-1", "queued", memory_mib=4096)
    sample.final_vms["huge-1"]["reason"] = None
    assert_violation(sample, "P3", "without a reason")


def test_p4_detects_lost_acknowledged_request(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_request(5, "disable", "vm-1", revision=10)
    assert_violation(sample, "P4", "vm-1 is enabled in the final read")


@pytest.mark.parametrize("result, is_violation", [("refused", True), ("unknown", False)])
def test_p4_permits_effect_of_unknown_but_not_of_refused_request(tmp_path, result, is_violation):
    sample = make_healthy_sample(tmp_path)
    sample.add_request(5, "disable", "vm-1", result)
    sample.final_vms["vm-1"]["enabled"] = False
    assert bool(sample.list_violations()) == is_violation


@pytest.mark.parametrize("dispatch_s, is_violation", [(5, False), (9, True)])
def test_p4_orders_unknown_requests_by_their_dispatch(tmp_path, dispatch_s, is_violation):
    sample = make_healthy_sample(tmp_path)
    sample.add_request(3, "disable", "vm-1", revision=10)
    for invoke_s, sent_s in ((4, 9), (5, dispatch_s)):  # The first one waits for a connection.
        sample.add_request(invoke_s, "enable", "vm-1", "unknown")
        sample.requests[-1]["dispatch_ns"] = to_ns(sent_s)
    sample.add_request(6, "relocate", "vm-1", revision=12)
    assert any("last acknowledged" in str(row) for row in sample.list_violations()) == is_violation


@pytest.mark.parametrize("revision, text", [
    (10, "acknowledged for 2 requests"), (9, "but the later"), (1001, "has only revision 1000")])
def test_p4_detects_inconsistent_revisions(tmp_path, revision, text):
    sample = make_healthy_sample(tmp_path)
    sample.add_request(5, "enable", "vm-1", revision=10)
    sample.add_request(6, "enable", "vm-1", revision=revision)
    assert_violation(sample, "P4", text)


def test_p5_detects_acknowledgement_in_minority(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_request(5, "enable", "vm-1", revision=10, via="h1")
    assert_violation(sample, "P5", "acknowledged in a minority")


def test_p5_permits_request_that_completes_after_heal(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_fault(15, "heal")
    sample.add_request(14, "enable", "vm-1", revision=10, via="h1", latency_s=1.1)
    assert not sample.list_violations()


def test_p5_permits_request_in_partial_partition(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_fault(1, "partition", hosts=["h1"], peers=["h2"])
    sample.add_request(5, "enable", "vm-1", revision=10, via="h1")
    assert not sample.list_violations()


def test_p5_permits_majority_that_is_reached_one_direction_at_a_time(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_fault(12, "partition", hosts=["h2", "h3"], one_way=True)
    sample.add_fault(13, "end", event_index=0)
    sample.add_fault(15, "partition", hosts=["h1"], one_way=True)
    sample.add_fault(16, "end", event_index=1)
    sample.add_request(14, "enable", "vm-1", revision=10, via="h1", latency_s=2.1)
    assert not sample.list_violations()


def test_p5_detects_commit_and_renewal_without_any_majority(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_fault(1.5, "blackout", hosts=["h1", "h2"])
    sample.add_placement(5, "vm-1", "h1", "running")
    assert_violation(sample, "P5", "no majority was connected")
    assert_violation(sample, "P5", "renewed its lease")


def test_p5_allows_late_commit_for_one_lease_after_a_delay(tmp_path):
    sample = make_healthy_sample(tmp_path)
    sample.add_fault(0.5, "degrade", hosts=["h3"], delay_ms=100)
    sample.add_fault(1, "end", event_index=0)
    sample.add_fault(1.5, "blackout", hosts=["h1", "h2"])
    sample.add_placement(5, "vm-1", "h1", "running")
    assert not any("no majority was connected" in line for line in sample.list_violations())
    sample.add_placement(10, "vm-1", "h1", "running")
    assert_violation(sample, "P5", "no majority was connected")


def test_quorum_ends_with_the_reset_of_half_of_a_thousand_hosts(tmp_path):
    sample = Sample(tmp_path)
    sample.hosts = [f"h{number}" for number in range(1, 1001)]
    for number in range(1, 701):
        sample.add_host_event(number / 1000, f"h{number}", "powered_off")
    sample.write_files()
    connectivity = Connectivity(Evidence(tmp_path))
    assert [loss.start_ns for loss in connectivity.quorum_losses] == [to_ns(0.5)]
    assert [interval.start_ns for interval in connectivity.isolations["h7"]] == [to_ns(0.007)]


def test_check_command_exits_with_1_after_violation(tmp_path):
    make_failover_sample(tmp_path, last_write_s=12).write_files()
    result = subprocess.run([sys.executable, "-m", "qfence_lab", "check", tmp_path],
                            capture_output=True, text=True)
    assert result.returncode == 1
    assert "P1 VIOLATED" in result.stdout


def test_damaged_evidence_is_an_error_that_names_the_line(tmp_path):
    make_healthy_sample(tmp_path).write_files()
    with (tmp_path / "writes.csv").open("a") as file:
        file.write("12,write\n")
    with pytest.raises(LabError, match="writes.csv: line 6"):
        check_evidence(tmp_path)


def test_report_lists_each_outage_and_escapes_text(tmp_path):
    sample = make_failover_sample(tmp_path)
    sample.add_host_event(10, "h1", "lease_lost", "<script>alert(1)</script>")
    sample.compute_summary()
    report = (tmp_path / "report.html").read_text()
    assert "<td>9.900 s</td><td>10.999 s</td><td>11.601 s</td><td>h2</td>" in report
    assert "&lt;script&gt;" in report and "<script" not in report and "http" not in report
