"""The independent checker accepts a real run, and rejects each falsification of its evidence."""

import csv
import json
import shutil
from contextlib import contextmanager
from types import SimpleNamespace

from qfence_lab.fleet import make_event

from .campaign import run_lab
from .checker import check_directory
from .directed_scenarios import make_load, make_reads, make_scenario, make_shortage_fleet
from .evidence import MILLISECOND_NS, SECOND_NS, Evidence, read_json_lines
from .fencing import is_obsolete_join
from .random_scenarios import make_random_scenario
from .scale_scenarios import make_admission_scenario
from .timeline import Timeline

CUT_HOST = "r1-h1"
HEALTHY_HOST = "r2-h1"


@contextmanager
def edit_file(path):
    """Yields the parsed content of an evidence file, and writes it back."""
    if path.suffix == ".json":
        content = json.loads(path.read_text())
        yield content
        path.write_text(json.dumps(content))
    elif path.suffix == ".jsonl":
        rows = read_json_lines(path)
        yield rows
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    else:
        reader = csv.DictReader(path.read_text().splitlines())
        rows = list(reader)
        yield rows
        with path.open("w") as file:
            writer = csv.DictWriter(file, reader.fieldnames, lineterminator="\n")
            writer.writeheader()
            writer.writerows(sorted(rows, key=lambda row: int(row["time_ns"])))


def find_violations(directory, clock_tolerance_ms=0):
    """Omits the categories that a stall of the test machine for one second also violates."""
    violations = check_directory(directory, clock_tolerance_ms).violations
    violations.pop("elections", None)
    violations.pop("lease-log", None)
    return violations


def find_failover(evidence):
    """Returns the last two instances of a VM that was recovered from CUT_HOST."""
    return next(instances[-2:] for instances in evidence.instances_by_vm.values()
                if len(instances) > 1 and instances[-2].host == CUT_HOST
                and not evidence.find_stop_order(instances[-2]))


def move_write_row(directory, instance, op, time_ns):
    """Sets the time of the instance's last row of `op`, and keeps its close row last."""
    with edit_file(directory / "writes.csv") as rows:
        last_rows = {row["op"]: row for row in rows
                     if (row["disk"], int(row["epoch"])) == (instance.vm, instance.epoch)}
        last_rows[op]["time_ns"] = time_ns
        last_rows["close"]["time_ns"] = max(time_ns + 1, instance.close_ns)


def add_second_writer(directory, evidence):
    old, new = find_failover(evidence)
    move_write_row(directory, old, "write", new.write_times_ns[0] + 1)


def reuse_epoch(directory, evidence):
    with edit_file(directory / "writes.csv") as rows:
        for row in rows:
            row["epoch"] = 1


def write_after_deadline(directory, evidence):
    old, _ = find_failover(evidence)
    move_write_row(directory, old, "write", evidence.get_deadline_ns(old) + MILLISECOND_NS)


def start_within_margin(directory, evidence):
    old, new = find_failover(evidence)
    move_write_row(directory, new, "open", evidence.get_deadline_ns(old) + 470 * MILLISECOND_NS)


def fence_within_margin(directory, evidence):
    with edit_file(directory / "hosts.jsonl") as rows:
        row = next(row for row in rows if row["event"] == "fenced")
        row["time_ns"] = evidence.deadlines_ns[row["host"], 1] + 470 * MILLISECOND_NS


def add_election(directory, evidence):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows.append({"time_ns": evidence.end_ns - 1, "host": HEALTHY_HOST, "event": "elected",
                     "reason": "term 99"})


def shrink_host(directory, evidence):
    with edit_file(directory / "inventory.json") as inventory:
        inventory["hosts"][-1]["vcpus"] = 2


def extend_run(directory, evidence):
    with edit_file(directory / "inventory.json") as inventory:
        inventory["end_ns"] += 125 * SECOND_NS


def edit_recovered_vm(**fields):
    def edit_final_row(directory, evidence):
        name = find_failover(evidence)[0].vm
        with edit_file(directory / "final.json") as final:
            next(vm for vm in final["vms"] if vm["name"] == name).update(fields)
    return edit_final_row


def lose_acknowledged_disable(directory, evidence):
    vm = next(name for name in evidence.vms if not evidence.requests_by_vm[name])
    with edit_file(directory / "requests.jsonl") as rows:
        next(row for row in rows if row["result"] == "ok").update(op="disable", vm=vm)


def reverse_revisions(directory, evidence):
    with edit_file(directory / "requests.jsonl") as rows:
        first, *_, last = (row for row in rows if row["result"] == "ok")
        first["revision"], last["revision"] = last["revision"], first["revision"]


def edit_read(index, get_fields):
    def edit_poll_row(directory, evidence):
        with edit_file(directory / "polls.jsonl") as rows:
            rows[rows.index(evidence.reads[index])].update(get_fields(evidence.reads))
    return edit_poll_row


def acknowledge_in_minority(directory, evidence):
    with edit_file(directory / "requests.jsonl") as rows:
        next(row for row in reversed(rows) if row["result"] == "ok")["via"] = CUT_HOST


def hide_partition(directory, evidence):
    with edit_file(directory / "faults.jsonl") as rows:
        rows[:] = [row for row in rows if row["action"] != "partition"]


def hide_lost_lease(directory, evidence):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows[:] = [row for row in rows if row["event"] in ("joined", "elected")]


def extend_partition(directory, evidence):
    with edit_file(directory / "faults.jsonl") as rows:
        next(row for row in rows if row["action"] == "partition")["hosts"].append(HEALTHY_HOST)


def drop_request_key(directory, evidence):
    with edit_file(directory / "requests.jsonl") as rows:
        del next(row for row in rows if row["op"] == "enable")["to"]


def test_accepts_random_faults(tmp_path):
    scenario = make_random_scenario("leaders", seed=1, fault_count=8, fault_period_s=16,
                                    hosts_per_rack=3, vms_per_host=5)
    assert run_lab(scenario, tmp_path)[0] == 0
    report = check_directory(tmp_path)
    assert report.is_settled and report.counts["faults"] == 8, report
    assert not find_violations(tmp_path)


FALSIFICATIONS = (
    (add_second_writer, "P1", "opened the disk"),
    (reuse_epoch, "P1", "without a higher epoch"),
    (write_after_deadline, "P2", "after the deadline"),
    (start_within_margin, "P2", "without a confirmed stop"),
    (fence_within_margin, "P2", "less than the margin"),
    (shrink_host, "P3", "overcommits"),
    (extend_run, "P3", "did not write"),
    (edit_recovered_vm(state="queued", host=None, reason="full"), "P3", "although it fits"),
    (lose_acknowledged_disable, "P4", "contradicts enabled=False"),
    (reverse_revisions, "P4", "lower revision"),
    (acknowledge_in_minority, "P5", "a minority acknowledged"),
    (extend_partition, "P5", "renewed in a minority"),
    (hide_partition, "no-cascade", "no fault explains lease_lost"),
    (hide_lost_lease, "no-cascade", "no fault explains the end"),
    (edit_recovered_vm(state="starting"), "liveness", "in state starting"),
    (edit_read(-1, lambda reads: {"revision": reads[0]["revision"]}), "reads", "completed before"),
    (edit_read(0, lambda reads: {"revision": reads[-1]["revision"]}), "reads", "end of its margin"),
    (edit_read(0, lambda reads: {"vm": reads[0]["vm"] | {"epoch": -1}}), "reads", "the log has"),
    (add_election, "elections", "replaced the leader"),
    (drop_request_key, "format", "lacks the key to"),
)


def assert_falsifications_are_rejected(recorded, falsifications):
    evidence = Evidence(recorded)
    for index, (falsify, category, expected_text) in enumerate(falsifications):
        directory = shutil.copytree(recorded, recorded.parent / str(index),
                                    ignore=shutil.ignore_patterns("work"))
        falsify(directory, evidence)
        messages = check_directory(directory).violations.get(category, [])
        assert any(expected_text in message for message in messages), (expected_text, messages)
        if falsify in (write_after_deadline, start_within_margin, fence_within_margin):
            assert not find_violations(directory, clock_tolerance_ms=20)


def test_rejects_falsified_evidence(tmp_path):
    recorded = tmp_path / "recorded"
    scenario = make_scenario(make_load(6), *make_reads(15, ["vm-1"]),
                             make_event(1, "partition", hosts=["r1"]))
    scenario["cluster"]["on_lease_loss"] = "kill"  # Two falsifications edit its lease_lost rows.
    assert run_lab(scenario, recorded)[0] == 0
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, FALSIFICATIONS)


def add_freeze(directory, evidence):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows.append({"time_ns": evidence.start_ns + SECOND_NS, "host": HEALTHY_HOST,
                     "event": "frozen", "reason": ""})


def hide_thaws(directory, evidence):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows[:] = [row for row in rows if row["event"] != "thawed"]


def hide_resumed_writes(directory, evidence):
    with edit_file(directory / "writes.csv") as rows:
        rows[:] = [row for row in rows if row["op"] != "write"
                   or int(row["time_ns"]) < evidence.start_ns + 10 * SECOND_NS]


def write_while_frozen(directory, evidence):
    with edit_file(directory / "writes.csv") as rows:
        next(row for row in reversed(rows) if row["op"] == "write")["time_ns"] = (
            evidence.start_ns + 12 * SECOND_NS)


def test_rejects_falsified_pause(tmp_path):
    recorded = tmp_path / "recorded"
    scenario = make_scenario(make_event(2, "blackout", hosts=["all"], for_s=11), settle_s=12)
    assert run_lab(scenario, recorded)[0] == 0
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, (
        (add_freeze, "no-cascade", "no fault explains the freeze"),
        (hide_thaws, "liveness", "was still frozen"),
        (hide_resumed_writes, "liveness", "did not write after the thaw"),
        (write_while_frozen, "P2", "between a deadline and the next renewal")))


def test_delivers_only_what_was_sent_before_a_pause_and_only_after_the_cut():
    faults = [{"action": action, "hosts": ["a"], "event_index": index,
               "begin_ns": at_s * SECOND_NS, "applied_ns": at_s * SECOND_NS}
              for at_s, action, index in ((1, "blackout", 0), (3, "pause", 1), (5, "end", 0))]
    timeline = Timeline(SimpleNamespace(voters=["a", "b", "c"], faults=faults, host_events=[],
                                        start_ns=0, end_ns=6 * SECOND_NS))
    assert timeline.may_deliver_after_pause("a", 2 * SECOND_NS, 6 * SECOND_NS)
    assert not timeline.may_deliver_after_pause("a", 2 * SECOND_NS, 4 * SECOND_NS)
    assert not timeline.may_deliver_after_pause("a", 4 * SECOND_NS, 6 * SECOND_NS)


def test_join_is_obsolete_only_if_its_watchdog_died_between_append_and_election():
    def is_obsolete(crash_ns, target="host", deadlines_ns=()):
        evidence = SimpleNamespace(
            voters=["a", "b", "c"], start_ns=0, end_ns=9, deadlines_ns=deadlines_ns,
            get_earliest_append_ns=lambda _: 2, host_events=[{"event": "elected", "time_ns": 4}],
            faults=[{"action": "crash", "hosts": ["a"], "target": target, "begin_ns": crash_ns,
                     "applied_ns": crash_ns}])
        join = {"host": "a", "incarnation": 2, "revision": 7, "time_ns": 6}
        return is_obsolete_join(evidence, Timeline(evidence), join)
    assert is_obsolete(crash_ns=3)
    assert not is_obsolete(crash_ns=1)
    assert not is_obsolete(crash_ns=5)
    assert not is_obsolete(crash_ns=3, target="daemon")
    assert not is_obsolete(crash_ns=3, deadlines_ns={("a", 2): 8})


def test_rejects_priority_inversion_and_late_fence(tmp_path):
    scenario = make_scenario(make_event(0, "crash", hosts=["r1"]), fleet=make_shortage_fleet())
    assert run_lab(scenario, tmp_path)[0] == 0
    assert not find_violations(tmp_path)
    with edit_file(tmp_path / "inventory.json") as inventory:
        for vm in inventory["vms"]:
            vm["priority"] = 1000 - vm["priority"]
    assert "to lower priorities" in check_directory(tmp_path).violations["P3"][0]
    with edit_file(tmp_path / "hosts.jsonl") as rows:
        for row in rows:
            if row["event"] == "elected":
                row["host"] = HEALTHY_HOST
            elif row["event"] == "fenced":
                row["time_ns"] += 4 * SECOND_NS
    assert any("had not fenced" in message for message in find_violations(tmp_path)["liveness"])


def test_rejects_write_of_killed_vm_and_lost_lease_rows(tmp_path):
    scenario = make_scenario(
        make_event(0, "partition", hosts=["all"], peers=[], storage=True),
        make_event(0.5, "kill_vm", vms=["vm-1"]), make_event(1, "heal"),
        make_event(14, "crash", hosts=[CUT_HOST]), settle_s=1)
    assert run_lab(scenario, tmp_path)[0] == 0
    assert not find_violations(tmp_path)
    evidence = Evidence(tmp_path)
    *_, heal_ns, crash_ns = (row["begin_ns"] for row in evidence.faults)
    move_write_row(tmp_path, evidence.instances_by_vm["vm-1"][0], "write", heal_ns)
    with edit_file(tmp_path / "leases.csv") as rows:
        rows[:] = [row for row in rows
                   if row["host"] != CUT_HOST or int(row["time_ns"]) < crash_ns - 2 * SECOND_NS]
    violations = check_directory(tmp_path).violations
    assert any("killed during a storage cut" in message for message in violations["format"])
    assert "its last row" in violations["lease-log"][0]


def test_rejects_admission_beyond_headroom(tmp_path):
    assert run_lab(make_admission_scenario(load_s=4, settle_s=6), tmp_path)[0] == 0
    assert not find_violations(tmp_path)
    with edit_file(tmp_path / "inventory.json") as inventory:
        inventory["hosts"][0]["memory_mib"] -= inventory["vms"][0]["memory_mib"]
    assert "only 63 survive" in find_violations(tmp_path)["admission"][0]
