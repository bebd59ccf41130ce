"""Congestion and partial faults stop no VM, and real failures during them do not spread."""

from collections import Counter

import pytest

from cpu_steal import expect_late_stops_under_cpu_steal
from known_issue import mark_known_issue
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet
from qfence_lab.limits import count_cores


def chain_faults(faults, for_s):
    """Returns run_lab's arguments for (action, hosts, keys) faults that follow each other.

    The gaps differ, so that the faults start at different phases of the renewals.
    """
    events = []
    at_s = 1
    for index, (action, hosts, keys) in enumerate(faults):
        events.append(make_event(at_s, action, hosts=hosts, for_s=for_s, **keys))
        at_s += for_s + 1 + 0.11 * index
    return {"events": events, "duration_s": at_s + 5}


def assert_only_hosts_disturbed(evidence, hosts=()):
    assert evidence.get_fenced_hosts() == set(hosts)
    assert {evidence.instances[vm][0].host for vm in evidence.get_interrupted_vms()} == set(hosts)
    assert_all_vms_running(evidence)


def assert_all_vms_running(evidence):
    assert {vm["state"] for vm in evidence.final_vms.values()} == {"running"}


@pytest.mark.large_lab
@pytest.mark.long
def test_tolerates_repeated_blackouts(run_lab):
    faults = [("blackout", [selector], {})
              for selector in ("r1-h1", "leader", "r2", "all", "all", "all")]
    assert_only_hosts_disturbed(run_lab(make_fleet(), **chain_faults(faults, for_s=6)))


@pytest.mark.large_lab
@pytest.mark.long
def test_tolerates_sudden_delays_and_saturated_links(run_lab):
    faults = [("degrade", hosts, {"delay_ms": 1500}) for hosts in (["all"], ["leader", "r3"])]
    faults += [("saturate", hosts, {"link_mbit_s": 1000, "buffer_ms": buffer_ms})
               for hosts, buffer_ms in ((["leader", "r1-h1"], 2000), (["r2"], 2000), (["r4"], 300))]
    assert_only_hosts_disturbed(run_lab(make_fleet(), **chain_faults(faults, for_s=9)))


@pytest.mark.large_lab
def test_tolerates_blackout_at_default_lease(run_lab):
    assert_only_hosts_disturbed(run_lab(make_fleet(lease_ms=None), duration_s=48, events=[
        make_event(1, "blackout", hosts=["all"], for_s=38)]))


@pytest.mark.large_lab
def test_serves_requests_while_no_host_reaches_all_others(run_lab):
    cuts = [("r1", "r2"), ("r3", "r4"), ("witness", "r1")]
    destinations = {f"dev-{number}": f"r{number}-h1" for number in range(1, 5)}
    document = make_fleet()
    document["vms"][-1]["initial_hosts"] = [f"r{number}-h2" for number in range(1, 5)]
    evidence = run_lab(document, duration_s=18, events=[
        *(make_event(1, "partition", hosts=[first], peers=[second]) for first, second in cuts),
        *(make_event(12, "request", op="relocate", vm=vm, to=host, via=host)
          for vm, host in destinations.items())])
    assert not evidence.get_fenced_hosts()
    assert [request["result"] for request in evidence.requests] == ["ok"] * 4
    assert evidence.get_interrupted_vms() == set(destinations)
    assert {vm: evidence.instances[vm][-1].host for vm in destinations} == destinations
    assert_all_vms_running(evidence)


@pytest.mark.large_lab
@pytest.mark.exclusive
def test_tolerates_mass_boot_and_request_flood(run_lab):
    document = make_fleet()
    vm_count = sum(group["count"] for group in document["vms"])
    killed_vms = [f"app-{number}" for number in range(1, vm_count // 4 + 1)]
    evidence = run_lab(document, duration_s=18, events=[
        make_event(0, "load", rate_per_s=min(300 * count_cores(), 10_000), vms=["dev"], for_s=10),
        make_event(2, "kill_vm", vms=killed_vms)])
    assert not evidence.get_fenced_hosts()
    assert {vm for vm in evidence.get_interrupted_vms() if "dev" not in vm} == set(killed_vms)
    assert {evidence.final_vms[vm]["state"] for vm in killed_vms} == {"running"}


@pytest.mark.parametrize(("lease_ms", "for_s", "action", "keys"), [
    (8000, 25, "saturate", {"link_mbit_s": 1000, "buffer_ms": 300}),
    (None, 122, "degrade", {"delay_ms": 5000, "loss_percent": 30})])
@pytest.mark.large_lab
@pytest.mark.long
def test_recovers_rack_that_dies_during_congestion(run_lab, lease_ms, for_s, action, keys):
    evidence = run_lab(make_fleet(lease_ms=lease_ms), duration_s=for_s + 6, events=[
        make_event(0, action, hosts=["all"], for_s=for_s, **keys),
        make_event(2, "crash", hosts=["leader-rack"])])
    assert_only_hosts_disturbed(evidence, evidence.get_faults("crash")[0]["hosts"])
    last_start_ns = max(instances[-1].open_ns for instances in evidence.instances.values())
    assert last_start_ns < evidence.get_faults("end")[0]["begin_ns"]


@pytest.mark.large_lab
def test_fences_send_only_and_receive_only_hosts_after_one_lease(run_lab):
    # r2-h1 still hears its own rack, so it can rejoin through a relay, but it can get no lease.
    evidence = run_lab(make_fleet(), duration_s=15, events=[
        make_event(1, "partition", hosts=["r1-h1"], one_way=True),
        make_event(1, "partition", hosts=["r1", "r3", "r4", "witness"], peers=["r2-h1"],
                   one_way=True)])
    assert_only_hosts_disturbed(evidence, ["r1-h1", "r2-h1"])


def assert_each_host_fenced_once(evidence):
    for event in ("lease_lost", "fenced"):
        counts = Counter(row["host"] for row in evidence.get_host_events(event))
        assert {counts[host] for host in evidence.hosts} == {1}
    assert {len(instances) for instances in evidence.instances.values()} == {2}
    assert_all_vms_running(evidence)


@pytest.mark.large_lab
@pytest.mark.exclusive
@mark_known_issue("ci-7: under CPU steal, 3,200 VMs do not exit within the stop budget of 1 s")
def test_blackout_past_the_limit_fences_each_host_once(run_lab):
    with expect_late_stops_under_cpu_steal():
        evidence = run_lab(make_fleet(on_lease_loss="kill"), duration_s=32,
                           events=[make_event(1, "blackout", hosts=["all"], for_s=9)])
    assert_each_host_fenced_once(evidence)


@pytest.mark.large_lab
@pytest.mark.long
def test_blackout_past_the_default_lease_fences_each_host_once(run_lab):
    assert_each_host_fenced_once(run_lab(
        make_fleet(on_lease_loss="kill", lease_ms=None), duration_s=69,
        events=[make_event(1, "blackout", hosts=["all"], for_s=46)]))


def test_aggregated_rounds_tolerate_blackout_and_loss_of_collectors(run_lab):
    # The first and the fourth of six racks each contain a collector.
    document = make_small_fleet(6, 2, 24, renewal_mode="aggregated")
    evidence = run_lab(document, duration_s=23, events=[
        make_event(1, "blackout", hosts=["all"], for_s=6),
        make_event(9, "crash", hosts=["r1", "r4"])])
    assert_only_hosts_disturbed(evidence, evidence.get_faults("crash")[0]["hosts"])
