"""Rack drains, returns and rebalancing, through the CLI."""

import json
from collections import Counter

from placement_helpers import list_vms_on, make_vm_group, wait_for_settled_vms
from qfence_lab.fleet import make_small_fleet


def start_migratable_fleet(start_lab, initial_hosts):
    return start_lab(make_small_fleet(rack_count=3, hosts_per_rack=2) | {"vms": [
        make_vm_group("vm", 12, 2, live_migration=True, initial_hosts=initial_hosts)]})


def run_command(lab, *arguments):
    result = lab.run_cli(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def get_placement(lab):
    return {name: vm["host"] for name, vm in wait_for_settled_vms(lab).items()}


def test_rack_drain_is_restored_and_a_blocked_one_fails_with_the_reason(start_lab):
    lab = start_migratable_fleet(start_lab, ["all"])
    placement = get_placement(lab)
    run_command(lab, "host", "drain", "r1", "r2-h1", "--force", "--wait")
    assert not list_vms_on(lab, "r1-") | list_vms_on(lab, "r2-h1")
    run_command(lab, "host", "undrain", "r1", "r2-h1", "--restore", "--wait")
    assert get_placement(lab) == placement

    pinned_vm = min(list_vms_on(lab, "r3-"))
    run_command(lab, "rule", "add", "required-location", "pin", "--vms", pinned_vm, "--racks", "r3")
    result = lab.run_cli("host", "drain", "r3", "--force", "--wait")
    assert result.returncode != 0
    assert f"warning: VM {pinned_vm} cannot move" in result.stderr
    assert f"{pinned_vm}: every host with capacity is excluded by rule pin" in result.stderr
    assert list_vms_on(lab, "r3-") == {pinned_vm}


def test_restore_follows_a_rolling_drain_and_fails_for_a_vm_that_cannot_return(start_lab):
    lab = start_migratable_fleet(start_lab, ["all"])
    placement = get_placement(lab)
    for rack in ("r1", "r2", "r3"):
        run_command(lab, "host", "drain", rack, "--wait")
        run_command(lab, "host", "undrain", rack)
    pinned_vm, pinned_host = min(get_placement(lab).items() - placement.items())
    run_command(lab, "rule", "add", "required-location", "pin", "--vms", pinned_vm,
                "--hosts", pinned_host)
    restore = ["host", "undrain", "r1", "r2", "r3", "--restore", "--wait"]
    result = lab.run_cli(*restore)
    assert result.returncode != 0 and f"{pinned_vm}: " in result.stderr
    assert get_placement(lab) == placement | {pinned_vm: pinned_host}
    run_command(lab, "rule", "remove", "pin")
    run_command(lab, *restore)
    assert get_placement(lab) == placement
    assert "no VM returns" in run_command(lab, *restore)


def test_bulk_restart_displaces_and_reports_the_previewed_vms(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=2) | {"vms": [
        make_vm_group("vm", 12, 2, live_migration=True, initial_hosts=["all"])]})
    placement = get_placement(lab)
    host = json.loads(run_command(lab, "host", "list", "--json"))["hosts"][0]
    for name in ("vm-1", "vm-2"):
        run_command(lab, "vm", "set", name, "--memory-mib", host["memory_mib"] - 1024)
    restart = ["vm", "restart", "vm-1", "vm-2"]
    named = set(json.loads(run_command(lab, *restart, "--dry-run", "--json"))["moving_vms"])
    result = lab.run_cli(*restart, "--wait")
    assert result.returncode == 0, result.stderr
    assert {name for name, host in get_placement(lab).items() if host != placement[name]} == named
    assert f"to make room: {', '.join(sorted(named - {'vm-1', 'vm-2'}))}" in result.stderr


def test_rebalancing_makes_the_previewed_moves_and_obeys_a_spread_rule(start_lab):
    lab = start_migratable_fleet(start_lab, ["r1"])
    run_command(lab, "rule", "add", "rack-spread", "wide", "--vms", "vm-1", "vm-2", "vm-3")
    placement = get_placement(lab)
    moves = json.loads(run_command(lab, "cluster", "rebalance", "--dry-run", "--json"))["moves"]
    assert len(moves) == 8
    assert get_placement(lab) == placement

    assert "8 moves (lower bound 8)" in run_command(lab, "cluster", "rebalance", "--wait")
    placement = get_placement(lab)
    assert set(Counter(placement.values()).values()) == {2}
    assert {placement[f"vm-{number}"][:2] for number in (1, 2, 3)} == {"r1", "r2", "r3"}
    assert "No move" in run_command(lab, "cluster", "rebalance", "--dry-run")
