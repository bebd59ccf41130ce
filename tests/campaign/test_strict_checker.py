"""`check --strict` accepts a real run, and rejects each falsification of its evidence."""

import csv
import json
import shutil
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from qfence_lab.checker.history import History
from qfence_lab.checker.strict.causes import (check_fence_causes, find_latest_end_ns,
                                              is_obsolete_join)
from qfence_lab.checker.strict.timeline import Timeline
from qfence_lab.checker.summary import compute_summary
from qfence_lab.evidence import NS_PER_MS, NS_PER_S, Evidence
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.json_lines import parse_rows

from .directed_scenarios import (make_load, make_preemption_scenario, make_reads, make_request,
                                 make_scenario, make_shortage_fleet)
from .random_scenarios import make_random_scenario
from .runner import count_records, run_lab
from .scale_scenarios import make_admission_scenario

CUT_HOST = "r1-h1"
HEALTHY_HOST = "r2-h1"


@pytest.fixture(autouse=True)
def list_all_violations(monkeypatch):
    monkeypatch.setattr("qfence_lab.checker.summary.MAX_LISTED_VIOLATIONS", None)


@contextmanager
def edit_file(path):
    """Yields the parsed content of an evidence file, and writes it back."""
    if path.suffix == ".json":
        content = json.loads(path.read_text())
        yield content
        path.write_text(json.dumps(content))
    elif path.suffix == ".jsonl":
        rows = list(parse_rows(path.read_bytes()))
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


def check_directory(directory, clock_skew_ms=0):
    """Returns the messages of each violated promise."""
    history = History(Evidence(directory))
    history.clock_skew_ns = clock_skew_ms * NS_PER_MS
    promises = compute_summary(history, is_strict=True)["promises"]
    return {name: row["violations"] for name, row in promises.items() if row["violations"]}


def get_deadline_ns(history, instance):
    return history.find_final_lease(instance.host, instance.open_ns).deadline_ns


def find_violations(directory, clock_skew_ms=0):
    """Omits the categories that a stall of the test machine for one second also violates."""
    violations = check_directory(directory, clock_skew_ms)
    violations.pop("elections", None)
    violations.pop("lease-log", None)
    return violations


def find_failover(history):
    """Returns the last two instances of a VM that was recovered from CUT_HOST."""
    return next(instances[-2:] for instances in history.evidence.instances.values()
                if len(instances) > 1 and instances[-2].host == CUT_HOST
                and not history.find_stop_order(instances[-2]))


def move_write_row(directory, instance, op, time_ns):
    """Sets the time of the instance's last row of `op`, and keeps its close row last."""
    with edit_file(directory / "writes.csv") as rows:
        last_rows = {row["op"]: row for row in rows
                     if (row["disk"], int(row["epoch"])) == (instance.disk, instance.epoch)}
        last_rows[op]["time_ns"] = time_ns
        last_rows["close"]["time_ns"] = max(time_ns + 1, instance.close_ns)


def add_second_writer(directory, history):
    old, new = find_failover(history)
    move_write_row(directory, old, "write", new.write_times_ns[0] + 1)


def reuse_epoch(directory, history):
    with edit_file(directory / "writes.csv") as rows:
        for row in rows:
            row["epoch"] = 1


def write_after_deadline(directory, history):
    old, _ = find_failover(history)
    move_write_row(directory, old, "write", get_deadline_ns(history, old) + NS_PER_MS)


def start_within_margin(directory, history):
    old, new = find_failover(history)
    move_write_row(directory, new, "open", get_deadline_ns(history, old) + 470 * NS_PER_MS)


def fence_within_margin(directory, history):
    with edit_file(directory / "hosts.jsonl") as rows:
        row = next(row for row in rows if row["event"] == "fenced")
        row["time_ns"] = history.final_leases[row["host"], 1].deadline_ns + 470 * NS_PER_MS


def add_election(directory, history):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows.append({"time_ns": history.evidence.end_ns - 1, "host": HEALTHY_HOST,
                     "event": "elected", "reason": "term 99"})


def shrink_host(directory, history):
    with edit_file(directory / "inventory.json") as inventory:
        inventory["hosts"][-1]["vcpus"] = 2


def extend_run(directory, history):
    with edit_file(directory / "inventory.json") as inventory:
        inventory["end_ns"] += 125 * NS_PER_S


def kill_vms_in_extended_run(directory, history):
    extend_run(directory, history)
    time_ns = history.evidence.end_ns + 60 * NS_PER_S
    with edit_file(directory / "faults.jsonl") as rows:
        rows.append({"action": "kill_vm", "vms": list(history.evidence.vms), "event_index": 99,
                     "begin_ns": time_ns, "applied_ns": time_ns})


def edit_recovered_vm(**fields):
    def edit_final_row(directory, history):
        name = find_failover(history)[0].disk
        with edit_file(directory / "final.json") as final:
            next(vm for vm in final["vms"] if vm["name"] == name).update(fields)
    return edit_final_row


def lose_acknowledged_disable(directory, history):
    vm = next(name for name in history.evidence.vms if not history.requests_by_vm[name])
    with edit_file(directory / "requests.jsonl") as rows:
        next(row for row in rows if row["result"] == "ok").update(op="disable", vm=vm)


def reverse_revisions(directory, history):
    with edit_file(directory / "requests.jsonl") as rows:
        first, *_, last = (row for row in rows if row["result"] == "ok")
        first["revision"], last["revision"] = last["revision"], first["revision"]


def edit_read(index, get_fields):
    def edit_poll_row(directory, history):
        with edit_file(directory / "polls.jsonl") as rows:
            rows[rows.index(history.reads[index])].update(get_fields(history.reads))
    return edit_poll_row


def acknowledge_in_minority(directory, history):
    with edit_file(directory / "requests.jsonl") as rows:
        next(row for row in reversed(rows) if row["result"] == "ok")["via"] = CUT_HOST


def hide_partition(directory, history):
    with edit_file(directory / "faults.jsonl") as rows:
        rows[:] = [row for row in rows if row["action"] != "partition"]


def hide_lost_lease(directory, history):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows[:] = [row for row in rows if row["event"] in ("joined", "elected")]


def extend_partition(directory, history):
    with edit_file(directory / "faults.jsonl") as rows:
        next(row for row in rows if row["action"] == "partition")["hosts"].append(HEALTHY_HOST)


def drop_request_key(directory, history):
    with edit_file(directory / "requests.jsonl") as rows:
        del next(row for row in rows if row["op"] == "enable")["to"]


def test_accepts_random_faults(tmp_path):
    scenario = make_random_scenario("leaders", seed=1, fault_count=8, fault_period_s=16,
                                    hosts_per_rack=3, vms_per_host=5)
    assert run_lab(scenario, tmp_path)[0] == 0
    evidence = Evidence(tmp_path)
    assert Timeline(History(evidence)).is_settled() and count_records(evidence)["faults"] == 8
    assert not find_violations(tmp_path)


FALSIFICATIONS = (
    (add_second_writer, "P1", "opened the disk"),
    (reuse_epoch, "P1", "without a higher epoch"),
    (write_after_deadline, "P2", "after its host's deadline"),
    (start_within_margin, "P2", "had not confirmed a stop"),
    (fence_within_margin, "P2", "and the margin had passed"),
    (shrink_host, "P3", "overcommitted"),
    (extend_run, "P3", "has not written"),
    (kill_vms_in_extended_run, "P3", "despite a majority for 120 s"),
    (edit_recovered_vm(state="queued", host=None, reason="full"), "P3", "although it fits"),
    (lose_acknowledged_disable, "P4", "is enabled in the final read"),
    (reverse_revisions, "P4", "but the later"),
    (acknowledge_in_minority, "P5", "acknowledged in a minority"),
    (extend_partition, "P5", "renewed its lease"),
    (hide_partition, "no-cascade", "no fault explains lease_lost"),
    (hide_lost_lease, "no-cascade", "no fault explains the end"),
    (edit_recovered_vm(state="starting"), "liveness", "in state starting"),
    (edit_read(-1, lambda reads: {"revision": reads[0]["revision"]}), "P4", "completed before"),
    (edit_read(0, lambda reads: {"revision": reads[-1]["revision"]}), "P4", "end of its margin"),
    (edit_read(0, lambda reads: {"vm": reads[0]["vm"] | {"epoch": -1}}), "P4", "the log has"),
    (add_election, "elections", "replaced the leader"),
    (drop_request_key, "format", "lacks the key to"),
)


def assert_falsifications_are_rejected(recorded, falsifications):
    history = History(Evidence(recorded))
    for index, (falsify, category, expected_text) in enumerate(falsifications):
        directory = shutil.copytree(recorded, recorded.parent / str(index),
                                    ignore=shutil.ignore_patterns("work"))
        falsify(directory, history)
        messages = check_directory(directory).get(category, [])
        assert any(expected_text in message for message in messages), (expected_text, messages)
        if falsify in (start_within_margin, fence_within_margin):
            assert not find_violations(directory, clock_skew_ms=20)


def test_rejects_falsified_evidence(tmp_path):
    recorded = tmp_path / "recorded"
    scenario = make_scenario(make_load(6), *make_reads(15, ["vm-1"]),
                             make_event(1, "partition", hosts=["r1"]))
    scenario["cluster"]["on_lease_loss"] = "kill"  # Two falsifications edit its lease_lost rows.
    assert run_lab(scenario, recorded)[0] == 0
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, FALSIFICATIONS)


def add_freeze(directory, history):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows.append({"time_ns": history.evidence.start_ns + NS_PER_S, "host": HEALTHY_HOST,
                     "event": "frozen", "reason": ""})


def hide_thaws(directory, history):
    with edit_file(directory / "hosts.jsonl") as rows:
        rows[:] = [row for row in rows if row["event"] != "thawed"]


def hide_resumed_writes(directory, history):
    with edit_file(directory / "writes.csv") as rows:
        rows[:] = [row for row in rows if row["op"] != "write"
                   or int(row["time_ns"]) < history.evidence.start_ns + 10 * NS_PER_S]


def write_while_frozen(directory, history):
    with edit_file(directory / "writes.csv") as rows:
        next(row for row in reversed(rows) if row["op"] == "write")["time_ns"] = (
            history.evidence.start_ns + 12 * NS_PER_S)


def test_rejects_falsified_pause(tmp_path):
    recorded = tmp_path / "recorded"
    scenario = make_scenario(make_event(2, "blackout", hosts=["all"], for_s=11), settle_s=12)
    assert run_lab(scenario, recorded)[0] == 0
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, (
        (add_freeze, "no-cascade", "no fault explains the freeze"),
        (hide_thaws, "liveness", "was still frozen"),
        (hide_resumed_writes, "liveness", "did not write after the thaw"),
        (write_while_frozen, "P2", "after its host's deadline")))


def test_paused_watchdog_explains_only_a_revocation_for_an_overdue_stop():
    def is_explained(order_s=10, target="watchdog", event="revoked",
                     reason="cannot stop 2 VMs that must move, and runs 1 healthy ones"):
        instance = SimpleNamespace(host="a", close_ns=40 * NS_PER_S)
        history = SimpleNamespace(
            evidence=SimpleNamespace(
                end_ns=50 * NS_PER_S, format_time=str,
                writer_log=SimpleNamespace(iterate_instances=lambda: [instance])),
            events_by_host={"a": [{"event": "joined", "time_ns": 0},
                                  {"event": event, "time_ns": 30 * NS_PER_S, "reason": reason}]},
            longest_lease_ns=45 * NS_PER_S, clock_skew_ns=0, find_lease=lambda *_: None,
            find_stop_order=lambda _: SimpleNamespace(time_ns=order_s * NS_PER_S))
        timeline = SimpleNamespace(
            may_lose_lease=lambda *_: False,
            select_conditions=lambda *_: [SimpleNamespace(action="pause", target=target)])
        return not list(check_fence_causes(history, timeline))
    with patch("qfence_lab.checker.strict.causes.is_obsolete_join", return_value=False):
        assert is_explained()
        assert not is_explained(order_s=11)
        assert not is_explained(target="daemon")
        assert not is_explained(event="lease_lost")
        assert not is_explained(reason="silent for 30000 ms")


def test_join_is_obsolete_only_if_its_watchdog_died_between_append_and_election():
    def is_obsolete(crash_ns, target="host", final_leases=()):
        evidence = SimpleNamespace(
            voters=["a", "b", "c"], start_ns=0, end_ns=9,
            host_events=[{"event": "elected", "time_ns": 4}],
            faults=[{"action": "crash", "hosts": ["a"], "target": target, "begin_ns": crash_ns,
                     "applied_ns": crash_ns}])
        history = SimpleNamespace(evidence=evidence, final_leases=final_leases,
                                  get_earliest_append_ns=lambda _: 2)
        join = {"host": "a", "incarnation": 2, "revision": 7, "time_ns": 6}
        return is_obsolete_join(history, Timeline(history), join)
    assert is_obsolete(crash_ns=3)
    assert not is_obsolete(crash_ns=1)
    assert not is_obsolete(crash_ns=5)
    assert not is_obsolete(crash_ns=3, target="daemon")
    assert not is_obsolete(crash_ns=3, final_leases={("a", 2): 8})


@pytest.mark.parametrize("events, cut_end_s, expected_s", [
    ([], 9, 3), ([(3, "undrained"), (6, "revoked")], 9, None),
    ([(3, "undrained"), (6, "thawed")], 5, 6), ([(3, "undrained"), (6, "thawed")], 9, 9)])
def test_blocked_vm_must_reconnect_once_it_has_thawed_and_has_storage(events, cut_end_s,
                                                                      expected_s):
    faults = [{"action": action, "hosts": ["a"], "event_index": 0, "storage": True, "peers": [],
               "begin_ns": at_s * NS_PER_S, "applied_ns": at_s * NS_PER_S}
              for at_s, action in ((1, "partition"), (cut_end_s, "end"))]
    history = SimpleNamespace(
        evidence=SimpleNamespace(voters=["a", "b", "c"], start_ns=0, end_ns=20 * NS_PER_S,
                                 host_events=[], faults=faults),
        events_by_host={"a": [{"time_ns": at_s * NS_PER_S, "event": name}
                              for at_s, name in events]})
    instance = SimpleNamespace(host="a", close_ns=3 * NS_PER_S)
    assert find_latest_end_ns(history, Timeline(history), instance) == (
        expected_s and expected_s * NS_PER_S)


def test_rejects_priority_inversion_and_late_fence(tmp_path):
    scenario = make_scenario(make_event(0, "crash", hosts=["r1"]), fleet=make_shortage_fleet())
    assert run_lab(scenario, tmp_path)[0] == 0
    assert not find_violations(tmp_path)
    with edit_file(tmp_path / "inventory.json") as inventory:
        for vm in inventory["vms"]:
            vm["priority"] = 1000 - vm["priority"]
    assert "to lower priorities" in check_directory(tmp_path)["P3"][-1]
    with edit_file(tmp_path / "hosts.jsonl") as rows:
        for row in rows:
            if row["event"] == "elected":
                row["host"] = HEALTHY_HOST
            elif row["event"] == "fenced":
                row["time_ns"] += 4 * NS_PER_S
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
    move_write_row(tmp_path, evidence.instances["vm-1"][0], "write", heal_ns)
    with edit_file(tmp_path / "leases.csv") as rows:
        rows[:] = [row for row in rows
                   if row["host"] != CUT_HOST or int(row["time_ns"]) < crash_ns - 2 * NS_PER_S]
    violations = check_directory(tmp_path)
    assert any("killed during a storage cut" in message for message in violations["format"])
    assert "its last row" in violations["lease-log"][0]


def test_rejects_admission_beyond_headroom(tmp_path):
    assert run_lab(make_admission_scenario(load_s=4, settle_s=6), tmp_path)[0] == 0
    assert not find_violations(tmp_path)
    with edit_file(tmp_path / "inventory.json") as inventory:
        inventory["hosts"][0]["memory_mib"] -= inventory["vms"][0]["memory_mib"]
    assert "only 63 survive" in find_violations(tmp_path)["admission"][0]


def edit_setting(**settings):
    def edit_inventory(directory, history):
        with edit_file(directory / "inventory.json") as inventory:
            inventory["settings"].update(settings)
    return edit_inventory


def edit_inventory_rows(key, prefix, **fields):
    def edit_inventory(directory, history):
        with edit_file(directory / "inventory.json") as inventory:
            for row in inventory[key]:
                row.update(fields if row["name"].startswith(prefix) else {})
    return edit_inventory


def hide_migrations(directory, history):
    with edit_file(directory / "placements.csv") as rows:
        rows[:] = [row for row in rows if row["state"] != "migrating"]


def delay_close_of_migration_source(directory, history):
    source, target = next((instance, target)
                          for instance in history.evidence.writer_log.iterate_instances()
                          if (target := history.find_migration_target(instance)))
    move_write_row(directory, source, "close", target.write_times_ns[0] + NS_PER_MS)


def acknowledge_relocation(**fields):
    def edit_request(directory, history):
        with edit_file(directory / "requests.jsonl") as rows:
            rows[0].update(result="ok", revision=history.placements[-1].revision + 1, **fields)
    return edit_request


def test_accepts_only_preemptions_and_migrations_that_make_room(tmp_path):
    recorded = tmp_path / "recorded"
    assert run_lab(make_preemption_scenario(), recorded)[0] == 0
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, (
        (edit_setting(preemption=False), "no-cascade", "which stops low"),
        (edit_inventory_rows("vms", "low", priority=900), "no-cascade", "which stops low"),
        (edit_inventory_rows("hosts", "r", memory_mib=32768), "no-cascade", "which stops low"),
        (edit_inventory_rows("hosts", "r", memory_mib=32768), "no-cascade", "the end of mobile"),
        (edit_inventory_rows("hosts", "r3", memory_mib=163840), "no-cascade", "which stops low"),
        (edit_inventory_rows("hosts", "r3", memory_mib=163840), "no-cascade", "the end of mobile"),
        (hide_migrations, "no-cascade", "the end of mobile"),
        (hide_migrations, "format", "has no close row"),
        (delay_close_of_migration_source, "format", "has no close row"),
        (acknowledge_relocation(to=HEALTHY_HOST), "P4", "had no effect"),
        (acknowledge_relocation(vm="fixed-1"), "P4", "had no effect")))
    acknowledge_relocation()(recorded, History(Evidence(recorded)))
    assert not any("had no effect" in text for text in check_directory(recorded).get("P4", []))


def test_accepts_only_refusals_that_keep_the_headroom(tmp_path):
    recorded = tmp_path / "recorded"
    # After the crash, three of the four hosts cannot hold the 59 VMs that run.
    scenario = make_scenario(
        make_request(0, "disable", "vm-1", "r2"), make_event(1, "crash", hosts=["r1"]),
        make_request(14, "enable", "vm-1", "r2"), settle_s=4,
        fleet=make_small_fleet(5, vm_count=60, admission_control=True))
    assert run_lab(scenario, recorded)[0] == 0
    assert Evidence(recorded).requests[-1]["error"] == "no_capacity"
    assert not find_violations(recorded)
    assert_falsifications_are_rejected(recorded, (
        (edit_setting(admission_control=False), "liveness", "did not acknowledge enable"),
        (edit_inventory_rows("hosts", "r", memory_mib=32768), "liveness", "did not acknowledge")))
