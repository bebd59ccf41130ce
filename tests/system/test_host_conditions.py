"""Quarantine of a flapping host, loss of storage, and a disarmed cluster."""

import time

from placement_helpers import (LEASE_S, list_followers, list_vms_on, make_vm_group, wait_for_hosts,
                               wait_for_settled_vms)
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def get_arming(lab):
    return lab.get_json("/v1/status")["arming"]


def change_arming(lab, action):
    assert lab.inject(action)["result"] == "ok"
    expected = {"disarmed": action == "disarm", "unconfirmed_hosts": []}
    wait_until(lambda: expected.items() <= get_arming(lab).items())


def test_flapping_host_gets_only_vms_that_would_stay_queued(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, lease_ms=4000) | {
        "vms": [make_vm_group("vm", 5, 8, enabled=False)]})
    flapping = list_followers(lab)[0]
    for incarnation in (2, 3, 4):
        assert not lab.get_hosts()[flapping]["quarantined"]
        lab.inject("crash", hosts=[flapping])
        lab.inject("restart", hosts=[flapping])
        wait_for_hosts(lab, flapping, incarnation=incarnation, silent=False)
    assert lab.get_hosts()[flapping]["quarantined"]
    wait_until(lambda: lab.get_json("/v1/status")["quorum"]["reached"] == 3)

    for number in range(1, 6):
        assert lab.inject("request", op="enable", vm=f"vm-{number}")["result"] == "ok"
        wait_until(lambda: lab.get_vms()[f"vm-{number}"]["state"] == "running")
    assert list_vms_on(lab, flapping) == {"vm-5"}


def test_host_that_loses_storage_gives_up_its_vms_without_a_fence(start_lab):
    lab = start_lab(make_small_fleet())
    moved_vms = list_vms_on(lab, "r1-")
    lab.inject("partition", hosts=["r1"], peers=[], storage=True)
    wait_for_hosts(lab, "r1", storage_ok=False, vm_count=0)
    assert lab.inject("request", op="relocate", vm="vm-1", to="r1-h1")["result"] == "refused"
    lab.inject("heal")
    wait_for_hosts(lab, "r1", storage_ok=True, vm_count=0)
    assert {vm["state"] for vm in wait_for_settled_vms(lab).values()} == {"running"}
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set()
    assert evidence.get_interrupted_vms() == moved_vms


def test_nothing_moves_when_every_host_loses_storage(start_lab):
    lab = start_lab(make_small_fleet())
    lab.inject("partition", hosts=["all"], peers=[], storage=True)
    wait_for_hosts(lab, "all", storage_ok=False)
    time.sleep(6)
    lab.inject("heal")
    wait_for_hosts(lab, "all", storage_ok=True)
    time.sleep(5)
    evidence = lab.stop()
    assert [row for row in evidence.placements if row.time_ns > evidence.start_ns] == []


def test_disarmed_cluster_outlasts_a_blackout_and_recovers_once_armed(start_lab):
    lab = start_lab(make_small_fleet())
    change_arming(lab, "disarm")
    assert "DISARMED" in lab.run_cli("status").stdout
    lab.inject("blackout", hosts=["all"])
    time.sleep(1.5 * LEASE_S)
    lab.inject("heal")
    wait_for_hosts(lab, "all", silent=False)
    change_arming(lab, "arm")

    failed = list_followers(lab)[0]
    lost_vms = list_vms_on(lab, failed)
    lab.inject("partition", hosts=[failed])
    wait_for_hosts(lab, failed, state="fenced")
    wait_for_settled_vms(lab)
    assert lab.stop().get_interrupted_vms() == lost_vms


def test_host_that_missed_the_arm_is_recovered_only_once_confirmed_off(start_lab):
    lab = start_lab(make_small_fleet())
    change_arming(lab, "disarm")
    isolated = list_followers(lab)[0]
    isolated_vms = list_vms_on(lab, isolated)
    lab.inject("partition", hosts=[isolated])
    assert lab.inject("arm")["result"] == "ok"
    time.sleep(1.5 * LEASE_S)
    assert get_arming(lab)["unconfirmed_hosts"] == [isolated]
    assert list_vms_on(lab, isolated) == isolated_vms

    crash = lab.inject("crash", hosts=[isolated])
    lab.inject("confirm_off", hosts=[isolated])
    wait_for_hosts(lab, isolated, state="fenced")
    wait_for_settled_vms(lab)
    instances = lab.stop().instances
    assert all(instances[name][0].close_ns > crash["begin_ns"] for name in isolated_vms)


def test_host_that_missed_the_disarm_pauses_and_resumes_its_vms(start_lab):
    lab = start_lab(make_small_fleet())
    isolated = list_followers(lab)[0]
    lab.inject("partition", hosts=[isolated])
    assert lab.inject("disarm")["result"] == "ok"
    time.sleep(1.5 * LEASE_S)
    assert get_arming(lab)["unconfirmed_hosts"] == [isolated]

    lab.inject("heal")
    wait_until(lambda: not get_arming(lab)["unconfirmed_hosts"])
    change_arming(lab, "arm")
    evidence = lab.stop()
    for event in ("frozen", "thawed"):
        assert [row["host"] for row in evidence.get_host_events(event)] == [isolated]
    assert not evidence.get_fenced_hosts() and not evidence.get_interrupted_vms()


def test_host_that_missed_the_disarm_fences_itself_and_rejoins_after_the_arm(start_lab):
    lab = start_lab(make_small_fleet(on_lease_loss="kill"))
    isolated = list_followers(lab)[0]
    isolated_vms = list_vms_on(lab, isolated)
    lab.inject("partition", hosts=[isolated])
    assert lab.inject("disarm")["result"] == "ok"
    time.sleep(1.5 * LEASE_S)
    assert get_arming(lab)["unconfirmed_hosts"] == [isolated]
    assert list_vms_on(lab, isolated) == isolated_vms

    lab.inject("heal")
    change_arming(lab, "arm")
    wait_for_hosts(lab, isolated, incarnation=2)
    assert {vm["state"] for vm in wait_for_settled_vms(lab).values()} == {"running"}
    assert lab.stop().get_interrupted_vms() == isolated_vms
