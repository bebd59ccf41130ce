"""Recoveries that are disturbed by rejoins, further failures and operator requests.

The fixtures' checker covers double writers and overcommit.
"""

import tomllib
from pathlib import Path

import pytest

from placement_helpers import (LEASE_S, assert_enabled_vms_run, assert_no_leaked_reservation,
                               list_followers, list_vms_on, make_uneven_fleet, wait_for_hosts,
                               wait_for_settled_vms)
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def assert_all_vms_run(lab, via):
    assert {vm["state"] for vm in wait_for_settled_vms(lab, via).values()} == {"running"}
    assert_no_leaked_reservation(lab, via)


def count_vms(lab, state, via):
    return sum(vm["state"] == state for vm in lab.get_vms(via).values())


def throttle_starts(lab):
    """Spreads a recovery over several seconds, so that a test can interrupt it."""
    assert lab.inject("set", max_starts_per_cluster=2, boot_window_ms=1000)["result"] == "ok"


def test_hosts_rejoin_before_at_and_after_their_deadline(start_lab):
    # The watchdog kills at about -1 s, and Fenced follows at about +0.5 s.
    offsets_s = (-3, -1.3, -0.7, -0.25, 0.25, 2)
    lab = start_lab(make_small_fleet(rack_count=2 * len(offsets_s) + 1, vm_count=26))
    before = lab.get_vms()
    for number, offset_s in enumerate(offsets_s, 1):
        lab.inject("blackout", hosts=[f"r{number}"], for_s=LEASE_S + offset_s)
    wait_for_hosts(lab, f"r{len(offsets_s)}", via="r13", incarnation=2)
    wait_for_hosts(lab, "all", via="r13", state="online", silent=False)
    assert_all_vms_run(lab, via="r13")

    evidence = lab.stop()
    fenced_hosts = evidence.get_fenced_hosts()
    assert fenced_hosts - {"r2-h1"} == {"r3-h1", "r4-h1", "r5-h1", "r6-h1"}
    assert evidence.get_interrupted_vms() == {name for name, vm in before.items()
                                              if vm["host"] in fenced_hosts}


def test_rack_returns_half_recovered_and_fails_again(start_lab):
    lab = start_lab(make_uneven_fleet())
    lab.inject("drain", hosts=["r3"])  # Rack r2 alone cannot hold every VM.
    wait_until(lambda: len(list_vms_on(lab, "r3-")) == 0)
    lost_vms = list_vms_on(lab, "r1-")
    wait_for_settled_vms(lab)
    lab.inject("crash", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", state="fenced")
    queued_vms = {name for name, vm in wait_for_settled_vms(lab, via="r2").items()
                  if vm["state"] == "queued"}
    assert set() < queued_vms < lost_vms

    lab.inject("restart", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", state="online", silent=False)
    returned = wait_for_settled_vms(lab, via="r2")
    assert set() < list_vms_on(lab, "r1-", via="r2") <= queued_vms
    lab.inject("undrain", hosts=["r3"], via="r2")
    lab.inject("partition", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", state="fenced")
    assert_all_vms_run(lab, via="r2")
    assert all(vm["epoch"] == returned[name]["epoch"]
               for name, vm in lab.get_vms(via="r2").items() if name not in queued_vms)


def test_destinations_die_while_vms_start_on_them(start_lab):
    lab = start_lab(make_small_fleet(rack_count=7, vm_count=42))
    leader = lab.get_leader()
    source, *destinations = [name for name in lab.hosts if name != leader][:3]
    lost_vms = list_vms_on(lab, source)
    lab.inject("rule", name="near", rule={"kind": "preferred_location", "vms": sorted(lost_vms),
                                          "hosts": destinations})
    lab.inject("crash", hosts=[source])
    wait_for_hosts(lab, source, silent=True)
    wait_until(lambda: (lab.get_hosts()[source]["fence_in_ms"] or 0) < 3000)
    # A frozen watchdog launches nothing, while its daemon still renews and accepts starts.
    lab.inject("pause", hosts=destinations, target="watchdog")
    wait_for_hosts(lab, source, state="fenced")
    wait_until(lambda: count_vms(lab, "starting", leader) == len(lost_vms))
    lab.inject("crash", hosts=destinations)
    for destination in destinations:
        wait_for_hosts(lab, destination, state="fenced")
    assert_all_vms_run(lab, leader)
    assert {lab.get_vms()[name]["epoch"] for name in lost_vms} == {3}


def test_leader_dies_in_the_middle_of_a_recovery(start_lab):
    lab = start_lab(make_small_fleet(vm_count=40))
    leader = lab.get_leader()
    source, survivor = [name for name in lab.hosts if name != leader][:2]
    lost_vms = list_vms_on(lab, source) | list_vms_on(lab, leader)
    throttle_starts(lab)
    lab.inject("crash", hosts=[source])
    wait_until(lambda: count_vms(lab, "waiting", survivor) > 0)
    lab.inject("crash", hosts=[leader])
    wait_for_hosts(lab, leader, via=survivor, state="fenced")
    assert_all_vms_run(lab, survivor)
    assert lab.stop().get_interrupted_vms() == lost_vms


@pytest.mark.parametrize("phase", ["before_fence", "after_fence"])
def test_operator_disables_and_relocates_vms_in_recovery(start_lab, phase):
    lab = start_lab(make_small_fleet(vm_count=50))
    source, destination = list_followers(lab)[:2]
    # These two are the last in the queue.
    disabled, relocated = sorted(list_vms_on(lab, source), key=lambda name: int(name[3:]))[-2:]
    throttle_starts(lab)
    lab.inject("partition", hosts=[source])
    wait_for_hosts(lab, source, silent=True)
    if phase == "after_fence":
        wait_until(lambda: lab.get_vms()[relocated]["state"] == "waiting")
    assert lab.inject("request", op="disable", vm=disabled)["result"] == "ok"
    assert lab.inject("request", op="relocate", vm=relocated, to=destination)["result"] == "ok"

    vms = wait_for_settled_vms(lab)
    assert {name for name, vm in vms.items() if vm["state"] != "running"} == {disabled}
    assert vms[relocated]["host"] == destination
    assert_no_leaked_reservation(lab)


def test_churn_scenario_ends_with_every_enabled_vm_running(run_lab):
    path = Path(__file__).parents[2] / "scenarios" / "churn.toml"
    evidence = run_lab(tomllib.loads(path.read_text()))
    assert len(evidence.get_host_events("fenced")) == 5
    assert_enabled_vms_run(evidence)
