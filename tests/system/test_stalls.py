"""Stalls of the cluster network restart no VM that can resume.

QFENCE_STALL_HOSTS_PER_RACK=20 runs them with 80 hosts and 3,200 VMs, and adds the 10-minute stall.
"""

import os

import pytest

from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet

HOSTS_PER_RACK = int(os.environ.get("QFENCE_STALL_HOSTS_PER_RACK", "0"))
MAX_RESUME_S = 2
GRACE_PERIOD_S = 25


def make_document():
    """Four racks without a witness, so that two racks are no majority."""
    if HOSTS_PER_RACK:
        return make_fleet(HOSTS_PER_RACK, witness=False)
    document = make_small_fleet(4, 2, vm_count=16)
    document["vms"][0]["initial_hosts"] = ["all"]
    return document


def make_blackout(at_s, for_s, selector="all"):
    return make_event(at_s, "blackout", hosts=[selector], for_s=for_s)


def assert_vms_resumed(evidence, fenced_hosts=frozenset()):
    """Only the VMs of fenced_hosts restarted. The others wrote promptly after their last fault."""
    assert evidence.get_fenced_hosts() == fenced_hosts
    assert not evidence.get_host_events("reset") and not evidence.get_host_events("quarantined")
    assert {row["host"] for row in evidence.get_host_events("frozen")} == set(evidence.hosts)
    assert evidence.get_interrupted_vms() == {
        disk for disk, instances in evidence.instances.items() if instances[0].host in fenced_hosts}
    hosts_by_event = {row["event_index"]: row["hosts"] + row.get("peers", [])
                      for row in evidence.faults if row["action"] != "end"}
    end_times_ns = {host: row["begin_ns"] for row in evidence.get_faults("end")
                    for host in hosts_by_event[row["event_index"]]}
    resume_s = max(
        instance.find_write_after(end_times_ns[instance.host]) - end_times_ns[instance.host]
        for instance, *_ in evidence.instances.values()
        if instance.host not in fenced_hosts) / NS_PER_S
    print(f"the last VM resumed after {resume_s:.2f} s")
    assert resume_s < MAX_RESUME_S


STALLS = {
    "held_packets": [make_event(1, "degrade", hosts=["all"], delay_ms=90_000, hold=True, for_s=90)],
    "even_split": [make_event(1, "partition", hosts=["r1", "r2"], for_s=30)],
    "repeated": [make_blackout(1 + 13 * index, 10) for index in range(5)],
    "late_rack": [make_blackout(1, 12), make_blackout(1, 32, "r4")],
} | ({"ten_minutes": [make_blackout(1, 600)]} if HOSTS_PER_RACK else {})


@pytest.mark.parametrize("name", STALLS)
@pytest.mark.long
def test_stall_restarts_no_vm(run_lab, monkeypatch, name):
    if name == "held_packets" and not HOSTS_PER_RACK:
        # One proxy would forward every link's backlog in series, which prolongs the outage.
        monkeypatch.setattr("qfence_lab.network.count_link_proxies", lambda host_count: host_count)
    end_s = max(event["at_s"] + event["for_s"] for event in STALLS[name])
    assert_vms_resumed(run_lab(make_document(), duration_s=end_s + 10, events=STALLS[name]))


def test_minority_that_does_not_return_is_recovered_after_the_grace_period(run_lab):
    evidence = run_lab(make_document(), duration_s=13 + GRACE_PERIOD_S + 7, events=[
        make_blackout(1, 12), make_event(1, "blackout", hosts=["r4"])])
    assert_vms_resumed(evidence, {host for host in evidence.hosts if host.startswith("r4-")})
    assert all(evidence.instances[vm][1].write_times_ns for vm in evidence.get_interrupted_vms())


def test_host_that_returns_during_its_revocation_is_no_second_writer(run_lab):
    hosts = [f"r4-h{index + 1}" for index in range(HOSTS_PER_RACK or 2)] + ["r3-h1"]
    # They return within half a second after the first voter's grace period can have ended.
    evidence = run_lab(make_document(), duration_s=13 + GRACE_PERIOD_S + 16, events=[
        make_blackout(1, 12),
        *(make_blackout(1, 12 + GRACE_PERIOD_S + 0.5 * index / (len(hosts) - 1), host)
          for index, host in enumerate(hosts))])
    fenced_hosts = evidence.get_fenced_hosts() & set(hosts)
    print(f"{len(fenced_hosts)} of {len(hosts)} hosts were revoked")
    assert_vms_resumed(evidence, fenced_hosts)
    assert all(evidence.get_host_events("joined", host) for host in fenced_hosts)
    assert all(evidence.instances[vm][1].write_times_ns for vm in evidence.get_interrupted_vms())
