"""Old, empty, corrupt, slow and failing state directories; cold starts; daemon restarts."""

import os
import time

import pytest

from placement_helpers import assert_enabled_vms_run, list_followers
from qfence_lab.checker.history import group_rows
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet
from qfence_lab.live import wait_until


def make_loaded_fleet():
    """Five hosts. The load changes the VMs named churn-N, and no others."""
    document = make_small_fleet()
    document["vms"].append({"name": "churn", "count": 5, "memory_mib": 512, "vcpus": 1})
    return document


def make_load(for_s):
    return make_event(0, "load", rate_per_s=40, zipf=1.1, vms=["churn"], for_s=for_s,
                      mix={"enable": 2, "disable": 1, "relocate": 1})


def count_acknowledgements(evidence, first_s, last_s):
    """Counts the requests that were both sent and acknowledged within the interval."""
    return sum(request["result"] == "ok"
               and evidence.get_offset_s(request["invoke_ns"]) >= first_s
               and evidence.get_offset_s(request["complete_ns"]) <= last_s
               for request in evidence.requests)


def disable_vm(lab, name, via):
    return lab.inject("request", op="disable", vm=name, via=via)["result"]


@pytest.mark.parametrize("disk", ["stale", "rollback", "empty", "corrupt"])
def test_hosts_with_lost_state_recover_and_count_again(run_lab, disk):
    evidence = run_lab(make_loaded_fleet(), duration_s=20, events=[
        make_load(17),
        make_event(2, "crash", hosts=["r1"]),
        make_event(2, "crash", hosts=["r2"], target="daemon"),
        make_event(2.5, "restart", hosts=["r1", "r2"], disk=disk),
        make_event(7, "crash", hosts=["r3", "r4"])])
    assert evidence.get_fenced_hosts() == {"r1-h1", "r3-h1", "r4-h1"}
    assert count_acknowledgements(evidence, 10, 20) > 0
    assert_enabled_vms_run(evidence)


@pytest.mark.parametrize("disk", ["stale", "rollback", "empty"])
def test_lost_state_and_lagging_host_form_no_quorum(start_lab, disk):
    lab = start_lab(make_small_fleet(rack_count=3))
    leader = lab.get_leader()
    restored_host, lagging_host = list_followers(lab)
    lab.inject("crash", hosts=[lagging_host], target="daemon")
    assert disable_vm(lab, "vm-1", leader) == "ok"
    lab.inject("crash", hosts=[leader], target="daemon")
    lab.inject("crash", hosts=[restored_host])
    lab.inject("restart", hosts=[restored_host], disk=disk)
    lab.inject("restart", hosts=[lagging_host])

    time.sleep(3)
    for host in (restored_host, lagging_host):
        assert not lab.send_request("GET", "/v1/vms", via=host).is_ok
        assert disable_vm(lab, "vm-2", host) == "refused"
    lab.inject("restart", hosts=[leader])
    assert not lab.get_vms(via=restored_host)["vm-1"]["enabled"]


@pytest.mark.parametrize("restarted_hosts", [["all"], ["r2", "r3", "r4", "witness"]],
                         ids=["all_racks", "one_rack_missing"])
@pytest.mark.long
@pytest.mark.large_lab
def test_cluster_recovers_automatically_after_power_loss(run_lab, restarted_hosts):
    # With pause, a missing rack's VMs follow the others by the grace period.
    action = "pause" if restarted_hosts == ["all"] else "kill"
    evidence = run_lab(make_fleet(on_lease_loss=action), duration_s=25, events=[
        make_event(0.5, "crash", hosts=["all"]), make_event(2, "restart", hosts=restarted_hosts)])
    assert_enabled_vms_run(evidence)
    open_times_ns = {}
    for name, (old, new) in evidence.instances.items():
        assert new.epoch > old.epoch
        open_times_ns[name] = new.open_ns
    launches = [row for row in evidence.stages
                if row["stage"] == "launch_requested" and row["time_ns"] > evidence.start_ns]
    assert all(row["time_ns"] < open_times_ns[row["vm"]] for row in launches)
    assert {row["vm"] for row in launches} == set(open_times_ns)
    # A start that is withdrawn from a slow host reaches its next host after that one's first
    # launches. Its first epoch was never launched.
    starts = group_rows((row for row in evidence.placements if row.state == "starting"
                         and row.time_ns > evidence.start_ns), lambda row: row.vm)
    assert all(row["epoch"] == starts[row["vm"]][-1].epoch for row in launches)
    launches = [row for row in launches if len(starts[row["vm"]]) == 1]
    assert len(launches) > len(open_times_ns) / 2
    # Concurrent launches can open their disks in any order, but they begin exactly by priority.
    for rows in group_rows(launches, lambda row: row["source"]).values():
        priorities = [evidence.vms[row["vm"]]["priority"] for row in rows]
        assert priorities == sorted(priorities, reverse=True)
        rows.sort(key=lambda row: open_times_ns[row["vm"]])
        priorities = [evidence.vms[row["vm"]]["priority"] for row in rows]
        for index, priority in enumerate(priorities):
            assert sum(later > priority for later in priorities[index:]) < max(8, os.cpu_count())


def test_slow_launch_and_daemon_restart_repeat_no_launch_row(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=3, lease_ms=None))
    assert lab.run_cli("vm", "disable", "vm-1", "--wait").returncode == 0
    lab.inject("crash_storage", for_s=4)  # The agent repeats its command every 2 s.
    assert lab.run_cli("vm", "enable", "vm-1", "--wait").returncode == 0
    host = lab.get_vms()["vm-1"]["host"]
    lab.inject("crash", hosts=[host], target="daemon")
    lab.inject("restart", hosts=[host])
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)
    launches = [(row["vm"], row["epoch"]) for row in lab.stop().stages
                if row["stage"] == "launch_requested"]
    assert sorted(launches) == [("vm-1", 1), ("vm-1", 2), ("vm-2", 1), ("vm-3", 1)]


def test_cold_start_keeps_requests_although_most_disks_are_stale(run_lab):
    evidence = run_lab(make_loaded_fleet(), duration_s=18, events=[
        make_load(1),
        make_event(2, "crash", hosts=["all"]),
        make_event(3, "restart", hosts=["r1", "r2"]),
        make_event(3, "restart", hosts=["all"], disk="rollback")])
    assert count_acknowledgements(evidence, 0, 2) > 0
    assert_enabled_vms_run(evidence)


def test_cold_start_below_its_quorum_waits_for_operator(start_lab):
    lab = start_lab(make_small_fleet())
    epochs = {name: vm["epoch"] for name, vm in lab.get_vms().items()}
    lab.inject("crash", hosts=["all"])
    lab.inject("restart", hosts=["r1", "r2", "r3"])

    wait_until(lambda: "r4-h1, r5-h1" in lab.run_cli("status").stdout, timeout_s=15)
    assert disable_vm(lab, "vm-1", "r1") == "refused"
    result = lab.run_cli("cluster", "accept-bare-majority")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: all(vm["state"] == "running" and vm["epoch"] > epochs[name]
                           for name, vm in lab.get_vms(via="r1").items()))


def test_status_names_the_resolution_as_soon_as_the_majority_is_bare(start_lab):
    lab = start_lab(make_small_fleet())

    def list_warnings():
        return [text for text in lab.get_json("/v1/status", "r1")["warnings"] if "bare" in text]
    lab.inject("crash", hosts=["r5"])
    wait_until(lambda: lab.get_hosts(via="r1")["r5-h1"]["state"] == "fenced")
    assert not list_warnings()
    lab.inject("crash", hosts=["r4"])
    (warning,) = wait_until(list_warnings)
    assert "3 of 5 voters" in warning and "`qfence host remove` the others: r4-h1, r5-h1" in warning

    wait_until(lambda: lab.get_hosts(via="r1")["r4-h1"]["state"] == "fenced")
    for name in ("r4-h1", "r5-h1"):
        result = lab.run_cli("host", "remove", name)
        assert result.returncode == 0, result.stderr
    wait_until(lambda: not list_warnings())


@pytest.mark.large_lab
def test_daemon_restarts_stop_no_vm(run_lab):
    groups = ["leader", "r1-h1", "r2-h1", "leader-rack", "all"]
    events = [event for index, group in enumerate(groups) for event in (
        make_event(2 * index, "crash", hosts=[group], target="daemon"),
        make_event(2 * index + 0.5, "restart", hosts=["all"]))]
    evidence = run_lab(make_fleet(), duration_s=20, events=events)
    assert not evidence.get_fenced_hosts()
    assert not evidence.get_interrupted_vms()
    assert_enabled_vms_run(evidence)


def test_daemon_restarts_in_bare_majority_fence_nobody(run_lab):
    survivors = ["r1", "r2", "r3"]
    groups = [["r1"], ["r2"], ["r3"], survivors]
    events = [event for index, group in enumerate(groups) for event in (
        make_event(1 + 3 * index, "crash", hosts=group, target="daemon"),
        make_event(1.5 + 3 * index, "restart", hosts=group))]
    evidence = run_lab(make_loaded_fleet(), duration_s=24, events=[
        make_load(20), make_event(0.5, "crash", hosts=["r4", "r5"]), *events])
    assert evidence.get_fenced_hosts() == {"r4-h1", "r5-h1"}
    assert count_acknowledgements(evidence, 11, 20) > 0
    assert_enabled_vms_run(evidence)


@pytest.mark.parametrize("mode", ["stall", "full", "failing"])
def test_faulty_disks_of_leader_and_follower_fence_no_other_host(run_lab, mode):
    evidence = run_lab(make_loaded_fleet() | {"hosts": make_small_fleet(7)["hosts"]}, events=[
        make_load(17), make_event(1, "disk_fault", hosts=["leader", "r1", "r2"], mode=mode)])
    assert not evidence.get_fenced_hosts()
    for first_s in range(1, 16, 2):
        assert count_acknowledgements(evidence, first_s, first_s + 2) > 0
    assert_enabled_vms_run(evidence)


@pytest.mark.parametrize("disk", ["keep", "empty"])
def test_daemon_starts_on_full_disk_and_counts_again_once_space_is_free(run_lab, disk):
    evidence = run_lab(make_loaded_fleet(), duration_s=27, events=[
        make_load(20),
        make_event(1, "disk_fault", hosts=["r1"], mode="full", for_s=12),
        make_event(2, "crash", hosts=["r1"], target="daemon"),
        make_event(2.5, "restart", hosts=["r1"], disk=disk),
        make_event(15, "crash", hosts=["r2", "r3"])])
    assert evidence.get_fenced_hosts() == {"r2-h1", "r3-h1"}
    has_answered = any(request["result"] == "ok" and request["via"] == "r1-h1"
                       and 3 < evidence.get_offset_s(request["complete_ns"]) < 13
                       for request in evidence.requests)
    assert has_answered == (disk == "keep")  # An empty disk must recover before its host answers.
    assert count_acknowledgements(evidence, 16, 27) > 0
    assert_enabled_vms_run(evidence)


@pytest.mark.parametrize("mode", ["stall", "full", "failing"])
def test_faulty_disks_of_majority_acknowledge_nothing_until_repaired(run_lab, mode):
    evidence = run_lab(make_loaded_fleet(), duration_s=18, events=[
        make_load(15),
        make_event(1, "disk_fault", hosts=["r1", "r2", "r3"], mode=mode, delay_ms=10_000,
                   for_s=10)])
    applied_s = evidence.get_offset_s(evidence.get_faults("disk_fault")[0]["applied_ns"])
    assert count_acknowledgements(evidence, applied_s, 11) == 0
    assert count_acknowledgements(evidence, 11, 18) > 0
    assert not evidence.get_fenced_hosts()
    assert_enabled_vms_run(evidence)
