"""The checker of the testbed's random scenarios, on constructed records."""

import json

import pytest

from qfence_testbed.campaign.checker import CampaignRun
from qfence_testbed.evidence import write_evidence
from qfence_testbed.known_issues import find_known_issues

NS_PER_S = 10**9
HOSTS = ["h1", "h2", "h3"]


def make_fault(index, begin_s, end_s, **keys):
    return [keys | {"event_index": index, "action": action, "begin_ns": time_s * NS_PER_S,
                    "applied_ns": time_s * NS_PER_S}
            for action, time_s in ((keys["action"], begin_s), ("end", end_s))]


def find_damage(directory, daemon_action, daemon_end_s, is_restarted):
    """Every network stalls from 10 s to 70 s, and h1's daemon fails at 20 s."""
    (directory / "work").mkdir()
    (directory / "work/records.csv").write_text("".join(
        f"{time_s * NS_PER_S},vm1,{1 + (is_restarted and time_s > 70)},{time_s},0\n"
        for time_s in (*range(1, 11), *range(75, 200))))
    starts = [{"time_ns": 72 * NS_PER_S * (epoch - 1), "type": "vm", "revision": epoch, "vm": "vm1",
               "host": f"h{epoch}", "state": "starting", "epoch": epoch}
              for epoch in range(1, 2 + is_restarted)]
    faults = [
        *make_fault(0, 10, 70, action="blackout", hosts=HOSTS, cuts_majority=True, storage=True),
        *make_fault(1, 20, daemon_end_s, action=daemon_action, hosts=["h1"], target="daemon")]
    for name, rows in (("work/h2-events.jsonl", starts), ("faults.jsonl", faults)):
        (directory / name).write_text("".join(json.dumps(row) + "\n" for row in rows))
    write_evidence(directory, {
        "lease_ms": 45000, "start_ns": 5 * NS_PER_S, "end_ns": 200 * NS_PER_S, "witness": False,
        "hosts": [{"name": name} for name in HOSTS], "vms": [{"name": "vm1"}]})
    return list(CampaignRun(directory).find_collateral_damage())


@pytest.mark.parametrize("daemon_action, daemon_end_s, is_restarted, expected_messages", [
    ("crash", 22, False, []),
    ("crash", 22, True, ["no fault or request explains the restart of vm1 at 5.000 s"]),
    ("crash", 60, False, ["the daemon of h1 was down for 40 s from 15.000 s"]),
    ("pause", 100, True, [])])
def test_daemon_crash_during_stall_excuses_nothing(tmp_path, daemon_action, daemon_end_s,
                                                   is_restarted, expected_messages):
    assert find_damage(tmp_path, daemon_action, daemon_end_s, is_restarted) == expected_messages


def make_run(directory, write_times_s, faults, events=(), reads=()):
    """One instance of vm1 runs on h1, and the run ends at 200 s."""
    (directory / "work").mkdir()
    (directory / "work/records.csv").write_text("".join(
        f"{time_s * NS_PER_S},vm1,1,{time_s},0\n" for time_s in write_times_s))
    start = {"time_ns": 0, "type": "vm", "revision": 1, "vm": "vm1", "host": "h1",
             "state": "starting", "epoch": 1}
    for name, rows in (("work/h2-events.jsonl", [start, *events]), ("faults.jsonl", faults),
                       ("work/load-polls.jsonl", reads)):
        (directory / name).write_text("".join(json.dumps(row) + "\n" for row in rows))
    write_evidence(directory, {
        "lease_ms": 45000, "start_ns": 0, "end_ns": 200 * NS_PER_S, "witness": False,
        "hosts": [{"name": name} for name in HOSTS], "vms": [{"name": "vm1"}],
        "scenario_failures": []})
    return CampaignRun(directory)


def test_pause_in_28_s_blackout_is_a_violation(tmp_path):
    run = make_run(tmp_path, (*range(60, 131), *range(158, 200)),
                   make_fault(0, 128, 156, action="blackout", hosts=["h1"], cuts_majority=True))
    assert len(list(run.find_collateral_damage())) == 1


@pytest.mark.parametrize("has_short_lease, cuts_storage, end_s, is_excused", [
    (True, True, 112, True), (True, True, 106, False), (True, False, 112, False),
    (False, True, 112, False)])
def test_only_total_silence_on_the_short_lease_excuses_an_early_revocation(
        tmp_path, has_short_lease, cuts_storage, end_s, is_excused):
    events = [{"time_ns": time_s * NS_PER_S, "type": "host", "host": "h2", "event": event,
               "reason": ""} for time_s, event in (
        (1, "joined"), *[(5, "short_lease_enabled")] * has_short_lease, (111, "revoked"))]
    run = make_run(tmp_path, range(1, 200), make_fault(
        0, 100, end_s, action="blackout", hosts=["h2"], cuts_majority=True, storage=cuts_storage),
        events)
    assert len(list(run.find_collateral_damage())) == (0 if is_excused else 1)


@pytest.mark.parametrize("read_times_s, expected_issues", [([71], ["known-B1"]), ([71, 73], [])])
def test_false_report_just_after_election_is_a_violation(tmp_path, read_times_s, expected_issues):
    run = make_run(
        tmp_path, (*range(1, 11), *range(120, 200)),
        make_fault(0, 10, 69, action="blackout", hosts=HOSTS, cuts_majority=True),
        [{"time_ns": 70 * NS_PER_S, "type": "host", "host": "h2", "event": "elected"}],
        [{"invoke_ns": time_s * NS_PER_S, "complete_ns": time_s * NS_PER_S, "via": "h2",
          "revision": 1, "stale": False, "vm": {"name": "vm1", "state": "running"}}
         for time_s in read_times_s])
    messages = run.find_violations()["true_reports"]
    assert len(messages) == len(read_times_s)
    assert find_known_issues({"true_reports": messages}) == expected_issues
