"""Shortage, rules, restart policy, drain and the what-if analysis, on real processes."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from placement_helpers import (assert_no_leaked_reservation, list_vms_on, make_uneven_fleet,
                               make_vm_group, wait_for_hosts, wait_for_settled_vms)
from qfence_lab.fleet import make_event, make_fleet, make_small_fleet
from qfence_lab.live import wait_until


def make_nearly_full_fleet(**cluster):
    """Rack r1 is full, and the other racks have capacity for half of its VMs."""
    return make_small_fleet(rack_count=3, hosts_per_rack=2, **cluster) | {"vms": [
        make_vm_group("dev", 4, 4, priority=100, initial_hosts=["r1-h1"]),
        make_vm_group("db", 4, 4, priority=900, initial_hosts=["r1-h2"]),
        make_vm_group("resident", 4, 12, priority=50, initial_hosts=["r2", "r3"])]}


def list_queue(vms):
    queued = [vm for vm in vms.values() if vm["state"] == "queued"]
    return [vm["name"] for vm in sorted(queued, key=lambda vm: vm["queue_position"])]


def test_priority_decides_although_the_leases_expire_at_different_times(start_lab):
    lab = start_lab(make_nearly_full_fleet())
    lab.inject("crash", hosts=["r1-h1"])
    wait_for_hosts(lab, "r1-h1", via="r2", silent=True)
    lab.inject("crash", hosts=["r1-h2"])
    wait_for_hosts(lab, "r1", via="r2", state="fenced")
    vms = wait_for_settled_vms(lab, via="r2")
    assert list_queue(vms) == ["dev-1", "dev-2", "dev-3", "dev-4"]
    assert "memory_mib=4096" in vms["dev-1"]["reason"]
    wait_until(lambda: lab.get_vms("r2")["dev-1"]["waiting_ms"] > vms["dev-1"]["waiting_ms"])

    assert lab.inject("request", op="disable", vm="resident-1", via="r2")["result"] == "ok"
    assert list_queue(wait_for_settled_vms(lab, via="r2")) == ["dev-4"]
    assert_no_leaked_reservation(lab, via="r2")


@pytest.mark.large_lab
def test_shortage_at_full_scale_queues_only_the_lowest_priorities(run_lab):
    document = make_fleet()
    for table in document["hosts"]:
        table["memory_mib"] = 458752
    evidence = run_lab(document, duration_s=16, events=[make_event(1, "crash", hosts=["r1"])])
    queued = [evidence.vms[name] for name, vm in evidence.final_vms.items()
              if vm["state"] != "running"]
    restarted = [evidence.vms[name] for name, vm in evidence.final_vms.items() if vm["epoch"] > 1]
    assert queued and restarted
    assert not [(waiting["name"], running["name"]) for waiting in queued for running in restarted
                if waiting["priority"] > running["priority"]
                and waiting["memory_mib"] <= running["memory_mib"]]
    lost_memory_mib = sum(vm["memory_mib"] for vm in queued + restarted)
    assert sum(vm["memory_mib"] for vm in restarted) > 0.6 * lost_memory_mib


def test_plan_predicts_a_recovery_with_preemption(start_lab):
    lab = start_lab(make_nearly_full_fleet(preemption=True))
    before = lab.get_vms()
    plan = json.loads(lab.run_cli("plan", "--fail", "r1", "--json").stdout)
    assert lab.get_vms() == before

    lab.inject("crash", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", state="fenced")
    wait_until(lambda: all(vm["state"] == "running" for vm in lab.get_vms("r2").values()
                           if vm["priority"] > 50))
    assert len(plan["placements"]) == 8
    assert [vm["priority"] for vm in plan["queued"]] == [50, 50]
    assert len(list_queue(wait_for_settled_vms(lab, via="r2"))) == 2


def test_rules_hold_through_a_rack_failure(start_lab):
    document = make_uneven_fleet()
    document["vms"].append(make_vm_group("batch", 1, 1, ha=False, initial_hosts=["r1-h1"]))
    document["vms"] += [make_vm_group(name, count, 1, initial_hosts=["r1"]) for name, count in
                        (("licensed", 1), ("replica", 2), ("pair", 2), ("queue", 1), ("worker", 2))]
    document["rules"] = [
        {"name": "license", "kind": "required_location", "vms": ["licensed-1"], "racks": ["r1"]},
        {"name": "near", "kind": "preferred_location", "vms": ["replica-1", "replica-2"],
         "hosts": ["r3-h1"]},
        {"name": "hosts-apart", "kind": "host_anti_affinity", "vms": ["replica-1", "replica-2"]},
        {"name": "racks-apart", "kind": "rack_anti_affinity", "vms": ["db-1", "db-2"]},
        {"name": "together", "kind": "affinity", "vms": ["pair-1", "pair-2"]},
        {"name": "order", "kind": "start_after", "vms": ["worker-1", "worker-2"],
         "after": ["queue-1"]}]
    lab = start_lab(document)
    refusal = lab.send_request("PUT", "/v1/rules/reverse", {
        "kind": "start_after", "vms": ["queue-1"], "after": ["worker-1"]})
    assert "cycle: order, reverse" in refusal.parse_body()["error"]["message"]

    lab.inject("partition", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", state="fenced")
    vms = wait_for_settled_vms(lab, via="r2")
    assert {name: vm["state"] for name, vm in vms.items() if vm["state"] != "running"} == {
        "licensed-1": "queued", "batch-1": "stopped"}
    assert "rule license" in vms["licensed-1"]["reason"]
    assert [vms["replica-1"]["host"], vms["replica-2"]["host"]].count("r3-h1") == 1
    assert vms["db-1"]["rack"] == "r3"
    assert vms["pair-1"]["host"] == vms["pair-2"]["host"]
    instances = lab.stop().instances
    assert instances["queue-1"][1].open_ns < min(instances["worker-1"][1].open_ns,
                                                 instances["worker-2"][1].open_ns)


def test_rules_that_contradict_only_in_combination_are_refused(start_lab):
    lab = start_lab(make_uneven_fleet())

    def set_rule(target, *numbers):
        return lab.send_request("PUT", f"/v1/rules/{target}", {
            "kind": "rack_anti_affinity", "vms": [f"web-{number}" for number in numbers]})

    assert [set_rule("first", 1, 2, 3).status, set_rule("second", 2, 3, 4).status] == [200, 200]
    for target in ("third?dry_run=true", "third"):
        error = set_rule(target, 1, 4).parse_body()["error"]
        assert "rules first, second, third contradict each other" in error["message"]
    assert len(lab.get_json("/v1/rules")["rules"]) == 2


def test_crashing_vm_is_restarted_then_relocated_then_in_error(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3) | {
        "vms": [make_vm_group("vm", 1, 1, max_restart=1, max_relocate=1)]})
    hosts = []
    for epoch in range(1, 5):
        wait_until(lambda: wait_for_settled_vms(lab)["vm-1"]["epoch"] == epoch)
        hosts.append(lab.get_vms()["vm-1"]["host"])
        lab.inject("kill_vm", vms=["vm-1"])
    assert hosts[0] == hosts[1] != hosts[2] == hosts[3]
    wait_until(lambda: lab.get_vms()["vm-1"]["state"] == "error")
    assert "max_restart=1" in lab.get_vms()["vm-1"]["reason"]
    assert lab.inject("request", op="enable", vm="vm-1")["result"] == "ok"
    assert wait_for_settled_vms(lab)["vm-1"]["state"] == "running"


def test_drain_survives_a_reboot(start_lab):
    lab = start_lab(make_small_fleet())
    lab.inject("drain", hosts=["r1"])
    wait_for_hosts(lab, "r1", vm_count=0)
    lab.inject("crash", hosts=["r1"])
    lab.inject("restart", hosts=["r1"])
    wait_for_hosts(lab, "r1", via="r2", incarnation=2, draining=True, silent=False)
    assert lab.inject("request", op="relocate", vm="vm-1", to="r1-h1")["result"] == "refused"
    lab.inject("undrain", hosts=["r1"])
    assert lab.inject("request", op="relocate", vm="vm-1", to="r1-h1")["result"] == "ok"
    wait_for_settled_vms(lab)
    assert list_vms_on(lab, "r1-") == {"vm-1"}


def test_request_that_ends_the_headroom_is_refused_or_warned_of(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=2, admission_control=True) | {
        "vms": [make_vm_group("vm", 8, 8)]})

    def get_headroom():
        return wait_until(lambda: lab.get_json("/v1/status")["headroom"])

    assert get_headroom()["rack"]["survivable"]
    extra_vm = {"name": "extra", "memory_mib": 8192, "vcpus": 1}
    refusal = lab.send_request("POST", "/v1/vms", extra_vm).parse_body()["error"]
    assert (refusal["code"], refusal["outcome"]) == ("no_capacity", "refused")
    assert lab.inject("set", admission_control=False)["result"] == "ok"
    warnings = lab.send_request("POST", "/v1/vms", extra_vm).parse_body()["warnings"]
    assert "would leave 1 VM queued" in warnings[0]
    wait_until(lambda: not get_headroom()["rack"]["survivable"])
    assert get_headroom()["host"]["survivable"]
    assert get_headroom()["rack"]["shortfalls"][0]["memory_mib"] == 8192


def test_status_names_the_same_worst_loss_in_its_headroom_and_its_warnings(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3) | {"vms": [
        make_vm_group("largest", 1, 16, initial_hosts=["r1"]),
        make_vm_group("small", 3, 4, initial_hosts=["r2"]),
        make_vm_group("large", 1, 14, initial_hosts=["r3"])]})

    def list_worst_racks():
        racks = re.findall(r"loss of rack (\w+)", lab.run_cli("status").stdout)
        return racks if len(racks) == 2 else None

    assert wait_until(list_worst_racks) == ["r2", "r2"]


def test_concurrent_requests_through_all_hosts_cannot_end_the_headroom(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=2, admission_control=True) | {
        "vms": [make_vm_group("vm", 5, 8)]})

    def add_vm(index, via):
        vm = {"name": f"extra-{index}", "memory_mib": 8192, "vcpus": 1}
        return lab.send_request("POST", "/v1/vms", vm, via=via).status

    with ThreadPoolExecutor(24) as executor:
        statuses = list(executor.map(add_vm, range(24), 4 * list(lab.hosts)))
    assert sorted(statuses) == 3 * [200] + 21 * [409]
    assert len(wait_for_settled_vms(lab)) == 8
    for rack in ("r1", "r2", "r3"):
        assert json.loads(lab.run_cli("plan", "--fail", rack, "--json").stdout)["queued"] == []
