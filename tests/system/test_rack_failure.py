"""The main job, and the format of its evidence."""

import csv

import pytest

from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet


def assert_rack_recovered(evidence, lost_hosts):
    assert evidence.get_fenced_hosts() == set(lost_hosts)
    assert evidence.summary["recovered_vm_count"] > 0
    assert evidence.summary["unrecovered_vm_count"] == 0
    for vm in evidence.final_vms.values():
        assert vm["state"] == ("running" if vm["enabled"] else "stopped"), vm
        assert vm["host"] not in lost_hosts


def assert_evidence_format(evidence):
    for name, header in {"writes": "time_ns,op,disk,host,instance,epoch,result",
                         "leases": "time_ns,host,incarnation,deadline_ns",
                         "placements": "time_ns,revision,vm,host,state,epoch"}.items():
        lines = (evidence.directory / f"{name}.csv").read_text().splitlines()
        assert lines[0].startswith(header)
        times = [int(row[0]) for row in csv.reader(lines[1:])]
        assert times and times == sorted(times)
    for rows, keys in [
            (evidence.faults, "event_index action begin_ns applied_ns"),
            (evidence.host_events, "time_ns host event reason"),
            (evidence.requests, "invoke_ns complete_ns via op vm to result revision"),
            (evidence.final["vms"], "name enabled state host epoch reason")]:
        assert rows and all(row.keys() >= set(keys.split()) for row in rows)
    assert 0 <= evidence.end_ns - evidence.final["time_ns"] <= 2 * NS_PER_S
    assert all(usage["peak_rss_mib"] > 0 and usage["final_rss_mib"] > 0
               for usage in evidence.summary["daemons"].values())
    last_rows = {row.vm: row for row in sorted(evidence.placements, key=lambda row: row.revision)}
    for name, vm in evidence.final_vms.items():
        assert (last_rows[name].state, last_rows[name].host) == (vm["state"], vm["host"] or "")


@pytest.mark.parametrize("action", ["partition", "crash"])
@pytest.mark.large_lab
def test_recovers_rack_of_leader_under_load(run_lab, action):
    evidence = run_lab(make_fleet(), duration_s=18, events=[
        make_event(0, "load", rate_per_s=50, vms=["dev"], for_s=12),
        make_event(2, action, hosts=["leader-rack"])])
    assert_rack_recovered(evidence, evidence.get_faults(action)[0]["hosts"])
    assert len(evidence.requests) == 600
    assert_evidence_format(evidence)


def test_recovers_rack_at_default_lease(run_lab):
    evidence = run_lab(make_small_fleet(4, 2, 40, lease_ms=None, witness=True), duration_s=52,
                       events=[make_event(0, "partition", hosts=["leader-rack"])])
    assert_rack_recovered(evidence, evidence.faults[0]["hosts"])
    assert evidence.summary["downtime_ms"]["min"] > 40_000
