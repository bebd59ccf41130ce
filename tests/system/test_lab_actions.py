"""Each action has its documented effect. Independent actions share a run, on different hosts."""

import signal
import threading
import time

from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_event, make_small_fleet


def make_pinned_fleet(host_count, **cluster):
    """The VM vm-N starts on the host rN-h1."""
    document = make_small_fleet(host_count, vm_count=host_count, **cluster)
    document["vms"][0]["initial_hosts"] = ["all"]
    return document


def count_writes(evidence, vm, first_s, last_s):
    return sum(first_s < evidence.get_offset_s(time_ns) < last_s
               for instance in evidence.instances[vm] for time_ns in instance.write_times_ns)


def get_fault_range(evidence, event_index):
    """Returns the at_s between which the fault was in force, less the time of a write in flight."""
    start, end = (row for row in evidence.faults if row["event_index"] == event_index)
    return evidence.get_offset_s(start["applied_ns"]) + 0.3, evidence.get_offset_s(end["begin_ns"])


def list_event_hosts(evidence, event):
    return sorted(row["host"] for row in evidence.get_host_events(event))


def test_crash_targets_and_restart_disks(run_lab):
    evidence = run_lab(make_pinned_fleet(11), duration_s=18, events=[
        make_event(0.5, "crash", hosts=["r1", "r2"]),
        make_event(0.5, "pause", hosts=["r3"], target="daemon", for_s=5),
        make_event(0.5, "crash", hosts=["r3"], target="watchdog"),
        make_event(0.5, "crash", hosts=["r4"], target="daemon"),
        make_event(1, "restart", hosts=["r4", "r5"]),
        make_event(1, "kill_vm", vms=["vm-1", "vm-5"]),
        make_event(11, "restart", hosts=["r1"], disk="empty"),
        make_event(11, "restart", hosts=["r2"], disk="stale"),
        make_event(11, "restart", hosts=["all"], disk="corrupt")])
    assert [row["started"] for row in evidence.get_faults("restart")] == [
        ["r4-h1"], ["r1-h1"], ["r2-h1"], ["r3-h1"]]
    assert evidence.get_faults("kill_vm")[0]["killed"] == ["vm-5"]
    assert list_event_hosts(evidence, "reset") == ["r3-h1"]
    assert list_event_hosts(evidence, "fenced") == ["r1-h1", "r2-h1", "r3-h1"]
    assert list_event_hosts(evidence, "joined") == ["r1-h1", "r2-h1", "r3-h1"]
    assert evidence.get_interrupted_vms() == {"vm-1", "vm-2", "vm-3", "vm-5"}
    assert evidence.summary["final_states"] == {"running": 11}


def test_pause_targets(run_lab):
    evidence = run_lab(make_pinned_fleet(9), duration_s=15, events=[
        make_event(0.5, "pause", hosts=["r1"], for_s=2),
        make_event(0.5, "pause", hosts=["r2"], for_s=10),
        make_event(0.5, "pause", hosts=["r3"], target="watchdog", for_s=10),
        make_event(0.5, "pause", hosts=["r4"], target="daemon", for_s=10)])
    assert count_writes(evidence, "vm-1", *get_fault_range(evidence, 0)) == 0
    assert count_writes(evidence, "vm-3", 2, 5) and count_writes(evidence, "vm-4", 2, 5)
    assert list_event_hosts(evidence, "reset") == ["r2-h1", "r3-h1"]
    assert list_event_hosts(evidence, "lease_lost") == ["r4-h1"]
    assert list_event_hosts(evidence, "joined") == ["r4-h1"]
    assert evidence.get_interrupted_vms() == {"vm-2", "vm-3", "vm-4"}
    assert evidence.summary["final_states"] == {"running": 9}


def test_partition_variants_blackout_and_heal(run_lab):
    evidence = run_lab(make_pinned_fleet(11), duration_s=26, events=[
        make_event(0.5, "partition", hosts=["r1"], peers=[], storage=True, for_s=1.5),
        make_event(0.5, "partition", hosts=["r2"], one_way=True),
        make_event(0.5, "partition", hosts=["r3"], storage=True),
        make_event(0.5, "blackout", hosts=["r4"]),
        make_event(0.5, "partition", hosts=["r5"], peers=["r6"]),
        make_event(9, "request", op="disable", vm="vm-9", via="r4"),
        make_event(9, "request", op="disable", vm="vm-10", via="r5"),
        make_event(12, "heal")])
    assert count_writes(evidence, "vm-1", *get_fault_range(evidence, 0)) == 0
    assert evidence.instances["vm-3"][0].last_activity_ns < evidence.start_ns + 2 * NS_PER_S
    assert evidence.get_fenced_hosts() == {"r2-h1", "r3-h1", "r4-h1"}
    assert set(list_event_hosts(evidence, "joined")) == evidence.get_fenced_hosts()
    assert [row["result"] for row in evidence.requests] == ["refused", "ok"]
    assert evidence.summary["final_states"] == {"running": 10, "stopped": 1}


def test_degrade_and_saturate_delay_requests(run_lab):
    evidence = run_lab(make_pinned_fleet(3), duration_s=6, events=[
        make_event(0, "degrade", hosts=["all"], delay_ms=100, jitter_ms=20, for_s=2),
        make_event(0, "request", op="disable", vm="vm-1", via="leader"),
        make_event(2, "saturate", hosts=["all"], link_mbit_s=100, buffer_ms=150, for_s=2),
        make_event(2, "request", op="relocate", vm="vm-2", to="r3-h1", via="leader")])
    assert [row["action"] for row in evidence.faults] == [
        "degrade", "request", "end", "saturate", "request", "end"]
    for request in evidence.requests:
        assert request["result"] == "ok"
        assert request["complete_ns"] - request["invoke_ns"] >= 0.2 * NS_PER_S
    assert evidence.final_vms["vm-2"]["host"] == "r3-h1"


def test_final_read_succeeds_on_slow_network(run_lab):
    evidence = run_lab(make_pinned_fleet(3, lease_ms=None), duration_s=20,
                       events=[make_event(0, "degrade", hosts=["all"], delay_ms=1100)])
    assert evidence.summary["final_states"] == {"running": 3}
    assert evidence.end_ns - evidence.final["time_ns"] <= 2 * NS_PER_S


def test_hosts_are_added_and_removed(run_lab):
    document = make_pinned_fleet(3)
    document["hosts"].append({**document["hosts"][0], "rack": "r4", "spare": True})
    evidence = run_lab(document, duration_s=30, events=[
        make_event(0, "add_host", hosts=["r4"]),
        make_event(8, "request", op="relocate", vm="vm-2", to="r4-h1"),
        make_event(9, "remove_host", hosts=["r1"], via="r2")])
    assert evidence.operations[0]["result"] == evidence.operations[-1]["result"] == "ok"
    assert list_event_hosts(evidence, "host_removed") == ["r1-h1"]
    assert evidence.final_vms["vm-2"]["host"] == "r4-h1"
    assert evidence.summary["final_states"] == {"running": 3}


def test_disarmed_cluster_recovers_only_host_confirmed_off(run_lab):
    evidence = run_lab(make_pinned_fleet(5), duration_s=22, events=[
        make_event(0, "disarm"),
        make_event(2, "crash", hosts=["r1"]),
        make_event(2, "partition", hosts=["r2"], for_s=12),
        make_event(12, "confirm_off", hosts=["r1"], via="r5"),
        make_event(17, "arm", via="r5")])
    assert evidence.get_interrupted_vms() == {"vm-1"}
    assert evidence.instances["vm-1"][1].open_ns > evidence.get_faults("confirm_off")[0]["begin_ns"]


def test_run_without_quorum_has_no_final_read(run_lab):
    evidence = run_lab(make_pinned_fleet(3), duration_s=1, events=[
        make_event(0, "crash", hosts=["r1", "r2"]),
        make_event(0.5, "request", op="disable", vm="vm-1", via="r1")])
    assert evidence.final is None
    assert [row["result"] for row in evidence.requests] == ["refused"]


def test_unanswered_request_is_unknown(run_lab):
    evidence = run_lab(make_pinned_fleet(3), duration_s=2, events=[
        make_event(0, "request", op="enable", vm="vm-1", via="r1"),
        make_event(1, "pause", hosts=["r1"], target="daemon", for_s=5),
        make_event(1, "request", op="disable", vm="vm-1", via="r1")])
    assert [row["result"] for row in evidence.requests] == ["ok", "unknown"]


def test_operations(run_lab):
    rules = [{"name": "pin", "kind": "required_location", "vms": ["vm-5"], "hosts": ["r5-h1"]}]
    evidence = run_lab(make_pinned_fleet(5), duration_s=7, rules=rules, events=[
        make_event(0, "poll", client_count=5, interval_ms=100, for_s=1),
        make_event(0, "request", op="relocate", vm="vm-5", to="r4-h1"),
        make_event(0, "request", op="migrate", vm="vm-3", to="r4-h1"),
        make_event(0, "drain", hosts=["r1"]),
        make_event(1, "rule", name="pin"),
        make_event(1, "set", max_starts_per_host=4),
        make_event(2, "request", op="relocate", vm="vm-5", to="r4-h1"),
        make_event(3, "shutdown", hosts=["r2"]),
        make_event(6, "undrain", hosts=["r1"])])
    assert [row["result"] for row in evidence.requests] == ["refused", "ok", "ok"]
    assert [row["result"] for row in evidence.operations] == ["ok"] * 4
    assert [row["status"] for row in evidence.polls] == [200] * 50
    assert list_event_hosts(evidence, "powered_off") == ["r2-h1"]
    assert evidence.summary["final_states"] == {"running": 5}
    assert evidence.final_vms["vm-3"]["host"] == evidence.final_vms["vm-5"]["host"] == "r4-h1"
    assert not {"r1-h1", "r2-h1"} & {vm["host"] for vm in evidence.final_vms.values()}


def test_loss_of_one_link_and_clock_steps_disturb_nothing(run_lab):
    evidence = run_lab(make_pinned_fleet(3, link_count=2), duration_s=13, events=[
        make_event(0, "step_clock", hosts=["r1"], offset_s=-86_400),
        make_event(0, "step_clock", hosts=["r2"], offset_s=86_400),
        make_event(0, "blackout", hosts=["all"], links=[0]),
        *(make_event(10, "request", op="enable", vm="vm-1", via=rack) for rack in ("r1", "r2"))])
    assert not evidence.get_fenced_hosts() and not evidence.get_interrupted_vms()
    assert [row["result"] for row in evidence.requests] == ["ok", "ok"]


def test_disk_faults_on_majority_prevent_acknowledgement(run_lab):
    evidence = run_lab(make_pinned_fleet(5), duration_s=14, events=[
        *(make_event(0, "disk_fault", hosts=[rack], mode=mode, for_s=3)
          for rack, mode in [("r1", "stall"), ("r2", "full"), ("r3", "failing")]),
        make_event(0.5, "request", op="enable", vm="vm-1", via="r5"),
        make_event(11, "request", op="enable", vm="vm-1", via="r5")])
    during, after = evidence.requests
    assert (during["result"] != "ok"
            or during["complete_ns"] > evidence.get_faults("end")[0]["begin_ns"])
    assert after["result"] == "ok"
    assert not evidence.get_fenced_hosts() & {"r4-h1", "r5-h1"}


def test_storage_cut_is_applied_only_after_forwarded_writes(start_lab):
    lab = start_lab(make_pinned_fleet(3))
    shard = lab.cluster.block_service.shards[0]
    shard.send_signal(signal.SIGSTOP)
    time.sleep(0.2)  # Each VM's next write now waits in the shard's socket.
    threading.Timer(0.3, shard.send_signal, [signal.SIGCONT]).start()
    cut = lab.inject("partition", hosts=["all"], peers=[], storage=True)
    time.sleep(0.5)
    evidence = lab.stop()
    assert count_writes(evidence, "vm-1", evidence.get_offset_s(cut["applied_ns"]), 100) == 0


def test_storage_cut_discards_write_of_vm_killed_under_paused_watchdog(run_lab):
    document = make_small_fleet(3, vm_count=2)
    document["vms"][0]["initial_hosts"] = ["r1"]
    evidence = run_lab(document, duration_s=6, events=[
        make_event(0.5, "partition", hosts=["r1"], peers=[], storage=True),
        make_event(1.5, "pause", hosts=["r1"], target="watchdog", for_s=2),
        make_event(1.5, "kill_vm", vms=["vm-1"]),
        make_event(1.5, "heal")])
    cut_ns = evidence.get_faults("partition")[0]["applied_ns"]
    (killed, successor), (survivor,) = evidence.instances["vm-1"], evidence.instances["vm-2"]
    assert not killed.find_write_after(cut_ns)
    assert successor.find_write_after(cut_ns) and survivor.find_write_after(cut_ns)
