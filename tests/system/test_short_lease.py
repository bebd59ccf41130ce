"""With default settings, a totally silent host is recovered on the short lease, and shorter or
partial faults restart no VM. The simulator checks the exact times.

QFENCE_SHORT_LEASE_HOSTS_PER_RACK=20 runs these with 80 hosts and 3,200 VMs, and with each fault at
its documented limit.
"""

import os

import pytest

from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet
from qfence_lab.live import wait_until

HOSTS_PER_RACK = int(os.environ.get("QFENCE_SHORT_LEASE_HOSTS_PER_RACK", "0"))
# Small labs share the machine, so their faults end this long before the limit.
SLACK_S = 0 if HOSTS_PER_RACK else 1.5
FAULT_S = 3
SHORT_LEASE_S = 11.5
LONG_LEASE_S = 45


def make_document(**settings):
    settings = {"lease_ms": None, "failover_delay_ms": 10_000, "witness": True} | settings
    if HOSTS_PER_RACK:
        return make_fleet(HOSTS_PER_RACK, **settings)
    document = make_small_fleet(4, 2, vm_count=16, **settings)
    document["vms"][0]["initial_hosts"] = ["all"]
    return document


def make_silence(selector, at_s=FAULT_S, **keys):
    return make_event(at_s, "partition", hosts=[selector], storage=True, **keys)


def make_storage_cut(selector, for_s):
    return make_silence(selector, peers=[], for_s=for_s)


def make_delay(delay_ms, **keys):
    return make_event(FAULT_S, "degrade", hosts=["r2"], delay_ms=delay_ms, for_s=25, **keys)


def list_lease_lengths_s(evidence, fault):
    """Returns the time from `fault` to the last deadline of each of its hosts."""
    return [(evidence.leases[host][-1].deadline_ns - fault["applied_ns"]) / NS_PER_S
            for host in fault["hosts"]]


def assert_recovered_early(evidence, fault):
    """The checker has verified that no VM started before its host's deadline."""
    print(f"downtime_ms: {evidence.summary['downtime_ms']}")
    assert evidence.get_fenced_hosts() == set(fault["hosts"])
    assert max(list_lease_lengths_s(evidence, fault)) <= SHORT_LEASE_S
    assert evidence.get_interrupted_vms() == {
        disk for disk, instances in evidence.instances.items()
        if instances[0].host in fault["hosts"]}
    assert evidence.summary["recovered_vm_count"] and not evidence.summary["unrecovered_vm_count"]


FAILURES = {
    "power_loss_of_a_host": make_event(FAULT_S, "crash", hosts=["r2-h1"], silent=True),
    "power_loss_of_the_leaders_rack":
        make_event(FAULT_S, "crash", hosts=["leader-rack"], silent=True),
    "dead_switch_of_the_leaders_rack": make_silence("leader-rack"),
    "half_of_the_racks": make_event(FAULT_S, "crash", hosts=["r1", "r2"], silent=True),
}


@pytest.mark.parametrize("name", FAILURES)
def test_silent_hosts_are_recovered_before_the_long_lease_ends(run_lab, name):
    document = make_document()
    for rack in document["hosts"]:
        rack.update(memory_mib=2 * rack["memory_mib"], vcpus=2 * rack["vcpus"])
    evidence = run_lab(document, duration_s=FAULT_S + 20, events=[FAILURES[name]])
    assert_recovered_early(evidence, evidence.faults[0])


def test_two_failures_in_a_row_leave_90_seconds_for_the_boot(start_lab):
    lab = start_lab(make_document())
    wait_until(lambda: all(host["failover"]["lease"] == "short"
                           for name, host in lab.get_hosts().items() if name != "witness"))
    hosts = [lab.get_leader()]
    name = next(name for name, vm in lab.get_vms().items() if vm["host"] == hosts[0])

    def find_new_host():
        vm = lab.get_json(f"/v1/vms/{name}", via="witness")["vm"]
        return vm["host"] if vm["state"] == "running" and vm["host"] not in hosts else None

    for _ in range(2):
        lab.inject("crash", hosts=[hosts[-1]], silent=True)
        hosts.append(wait_until(find_new_host, 120))
    evidence = lab.stop()

    faults = evidence.get_faults("crash")
    assert [instance.host for instance in evidence.instances[name]] == hosts
    assert {row["host"] for row in evidence.get_host_events("short_lease_expired")} == {*hosts[:2]}
    outage_s = (evidence.instances[name][-1].open_ns - faults[0]["applied_ns"]) / NS_PER_S
    print(f"outage_s: {outage_s:.1f}")
    assert outage_s <= 30 + 2 * SLACK_S


def test_host_that_reaches_its_storage_keeps_the_long_lease(run_lab):
    evidence = run_lab(make_document(), duration_s=FAULT_S + LONG_LEASE_S + 7,
                       events=[make_event(FAULT_S, "partition", hosts=["leader-rack"])])
    assert min(list_lease_lengths_s(evidence, evidence.faults[0])) > LONG_LEASE_S - 3
    assert evidence.get_fenced_hosts() == set(evidence.faults[0]["hosts"])
    assert evidence.summary["recovered_vm_count"] and not evidence.summary["unrecovered_vm_count"]


# The events, and whether they may pause VMs. Each touches r2.
TOLERATED_FAULTS = {
    "silent_rack": ([make_silence("r2", for_s=10 - SLACK_S)], True),
    "silent_cluster": ([make_event(FAULT_S, "blackout", hosts=["all"], for_s=20),
                        make_storage_cut("all", 20)], True),
    "cluster_network": (
        [make_event(FAULT_S, "partition", hosts=["r2"], for_s=33 - SLACK_S)], False),
    "stopped_daemons": (
        [make_event(FAULT_S, "pause", hosts=["r2"], target="daemon", for_s=30)], False),
    "storage_of_one_host": ([make_storage_cut("r2-h1", 25 - SLACK_S)], False),
    "storage_of_all_hosts": ([make_storage_cut("all", 40)], False),
    "congested_cluster_network": ([make_delay(5000, loss_percent=30)], False),
    "congested_converged_network": ([make_delay(1500, includes_storage=True)], False),
}


@pytest.mark.long
@pytest.mark.parametrize("name", TOLERATED_FAULTS)
def test_tolerated_fault_restarts_no_vm_and_delays_no_later_recovery(run_lab, name):
    events, may_pause = TOLERATED_FAULTS[name]
    end_s = FAULT_S + events[0]["for_s"] + events[0].get("delay_ms", 0) / 1000
    # A stall of the whole cluster network may end unevenly, so a grace period follows it.
    crash_s = end_s + (30 if events[0]["action"] == "blackout" else 5 + SLACK_S)
    evidence = run_lab(make_document(), duration_s=crash_s + 20, events=[
        *events, make_event(crash_s, "crash", hosts=["r2-h1"], silent=True)])

    assert bool(evidence.get_host_events("frozen")) == may_pause
    assert not evidence.get_host_events("reset")
    assert_recovered_early(evidence, evidence.get_faults("crash")[0])
