"""Faults that only the host's own watchdog or storage probe can notice."""

import os
import subprocess
from pathlib import Path

from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.host import HOST_NICE_INCREMENT
from qfence_lab.limits import count_cores
from qfence_lab.live import wait_until


def test_stand_in_watchdog_preempts_its_vms_if_permitted(start_lab):
    is_permitted = subprocess.run(["chrt", "--rr", "99", "true"]).returncode == 0
    expected_policy = os.SCHED_RR | os.SCHED_RESET_ON_FORK if is_permitted else os.SCHED_OTHER
    watchdog = start_lab(make_small_fleet()).hosts["r1-h1"].watchdog
    assert os.sched_getscheduler(watchdog.pid) == expected_policy
    assert {os.sched_getscheduler(pid) for pid in watchdog.list_children()} == {os.SCHED_OTHER}


def assert_highest_thread_priority(pids, nice_increment):
    assert {min(os.getpriority(os.PRIO_PROCESS, int(thread_id))
                for thread_id in os.listdir(f"/proc/{pid}/task")) for pid in pids} == {
        min(os.nice(0) + nice_increment, 19)}


def test_oversubscribed_lab_lowers_host_priority_and_resets_only_the_frozen_host(
        start_lab, monkeypatch):
    monkeypatch.setattr("qfence_lab.startup.is_oversubscribed", lambda voter_count: True)
    lab = start_lab(make_small_fleet())
    host = lab.hosts["r1-h1"]
    pids = [host.daemon.pid, *host.watchdog.list_children()]
    assert {os.getsid(pid) for pid in pids} == {os.getsid(0)}
    assert_highest_thread_priority(pids, HOST_NICE_INCREMENT)
    assert_highest_thread_priority([host.watchdog.pid, lab.cluster.block_service.shards[0].pid,
                                    lab.cluster.network.link_proxies[0].pid], 0)

    lab.inject("pause", hosts=["r1-h1"], target="watchdog")
    wait_until(lambda: all(vm["state"] == "running" and vm["host"] != "r1-h1"
                           for vm in lab.get_vms().values()))
    assert lab.stop().get_fenced_hosts() == {"r1-h1"}


def test_oversubscribed_lab_spreads_datagram_threads_over_the_cores(start_lab, monkeypatch):
    monkeypatch.setattr("qfence_lab.startup.is_oversubscribed", lambda voter_count: True)
    monkeypatch.setattr("qfence_lab.network.count_link_proxies", lambda voter_count: 2)
    first_cores, second_cores = (
        os.sched_getaffinity(int(path.parent.name))
        for proxy in start_lab(make_small_fleet()).cluster.network.link_proxies
        for path in Path(f"/proc/{proxy.pid}").glob("task/*/comm")
        if path.read_text() == "labnet-datagram\n")
    assert first_cores | second_cores == os.sched_getaffinity(0)
    assert first_cores.isdisjoint(second_cores) or count_cores() == 1


def test_frozen_watchdog_is_tolerated_within_lease_and_stops_renewals(run_lab):
    evidence = run_lab(make_small_fleet(), duration_s=16, events=[
        make_event(1, "pause", hosts=["r1"], target="watchdog", for_s=5),
        make_event(1, "pause", hosts=["r2"], target="watchdog", for_s=10)])
    assert evidence.get_fenced_hosts() == {"r2-h1"}
    (fence,) = evidence.get_host_events("fenced")
    half_lease_ns = 4 * NS_PER_S
    assert 0 < fence["time_ns"] - evidence.leases["r2-h1"][-1].deadline_ns < half_lease_ns


def test_vms_leave_host_that_loses_only_storage(run_lab):
    evidence = run_lab(make_small_fleet(), duration_s=39, events=[
        make_event(1, "partition", hosts=["r2"], peers=[], storage=True),
        make_event(15, "request", op="relocate", vm="vm-1", to="r2-h1")])
    assert not evidence.get_fenced_hosts()
    assert evidence.get_interrupted_vms() == {
        vm for vm, instances in evidence.instances.items() if instances[0].host == "r2-h1"} != set()
    assert evidence.requests[0]["result"] == "refused"
    assert all(vm["state"] == "running" and vm["host"] != "r2-h1"
               for vm in evidence.final_vms.values())


def test_path_failover_and_outage_with_an_uneven_end_restart_nothing(run_lab):
    evidence = run_lab(make_small_fleet(), duration_s=42, events=[
        make_event(1, "partition", hosts=["r1"], peers=[], storage=True, for_s=20),
        make_event(1, "partition", hosts=["r2", "r3", "r4", "r5"], peers=[], storage=True,
                   for_s=35)])
    assert not evidence.get_fenced_hosts() and not evidence.get_interrupted_vms()


def test_nothing_moves_when_every_host_loses_storage(run_lab):
    evidence = run_lab(make_small_fleet(), duration_s=25, events=[
        make_event(1, "partition", hosts=["all"], peers=[], storage=True, for_s=14)])
    assert not evidence.get_fenced_hosts() and not evidence.get_interrupted_vms()
    heal_ns = evidence.get_faults("end")[0]["applied_ns"]
    assert all(instance.find_write_after(heal_ns) for (instance,) in evidence.instances.values())


def test_disarmed_hosts_survive_blackout_and_fence_again_once_armed(run_lab):
    evidence = run_lab(make_small_fleet(), duration_s=32, events=[
        make_event(0.5, "disarm"),
        make_event(2, "blackout", hosts=["all"], for_s=12),
        make_event(18, "arm"),
        make_event(20, "partition", hosts=["r2"])])
    assert evidence.get_fenced_hosts() == {"r2-h1"}
    (lease_loss,) = evidence.get_host_events("frozen")
    assert evidence.get_offset_s(lease_loss["time_ns"]) > 20
    assert evidence.summary["final_states"] == {"running": 10}
