"""What a returned host receives, and how many migrations one host receives at once."""

import json
import re

import pytest

from placement_helpers import list_vms_on, make_vm_group, wait_for_settled_vms
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def get_probation_ms(lab, host):
    return lab.get_hosts(via="r2-h1")[host]["probation_ms"] or 0


@pytest.mark.parametrize("fault", ["fence", "silence"])
def test_flapping_host_receives_no_vm_until_its_probation_ends(start_lab, fault):
    document = make_small_fleet(4, lease_ms={"fence": 8000, "silence": 16000}[fault],
                                failover_delay_ms=0)
    lab = start_lab(document | {"vms": [
        make_vm_group("vm", 12, 2, live_migration=True, initial_hosts=["r2", "r3", "r4"])]})
    for fault_count in (1, 2):
        lab.inject("blackout", hosts=["r1"])
        wait_until(lambda: (host := lab.get_hosts(via="r2-h1")["r1-h1"])["silent"]
                   and (fault == "silence" or host["state"] == "fenced"))
        if fault == "silence":
            wait_until(lambda: lab.get_hosts()["r1-h1"]["silent"])
        lab.inject("heal")
        wait_until(lambda: get_probation_ms(lab, "r1-h1") > 300_000 * (fault_count - 1))
        assert lab.run_cli("cluster", "set", "auto_rebalance=true").returncode == 0
        # A fault that ends within 10 s of the previous one counts as the same.
        wait_until(lambda: fault_count == 2 or get_probation_ms(lab, "r1-h1") < 295_000)

    # The CLI may ask r1-h1, whose preview omits the hosts that it has not heard again yet.
    wait_until(lambda: not any(host["silent"] for host in lab.get_hosts(via="r1-h1").values()))
    assert re.search(r"r1-h1 .* probation for \d", lab.run_cli("host", "list").stdout)
    assert "on probation" in lab.run_cli("status").stdout
    assert "on probation" in lab.run_cli("cluster", "rebalance", "--dry-run").stdout
    moves = json.loads(lab.run_cli("cluster", "rebalance", "--dry-run", "--json").stdout)["moves"]
    assert [(move["to"], move["wait_ms"] > 300_000) for move in moves] == [("r1-h1", True)] * 3
    assert {vm["epoch"] for vm in wait_for_settled_vms(lab).values()} == {1}

    assert lab.run_cli("host", "undrain", "r1").returncode == 0
    wait_until(lambda: len(list_vms_on(lab, "r1-h1")) == 3)
    wait_for_settled_vms(lab)
    assert all(instance.is_standby for instances in lab.stop().instances.values()
               for instance in instances[1:])


def test_drain_of_many_hosts_keeps_to_the_slots_of_its_destinations(start_lab):
    document = make_small_fleet(witness=True)
    document["hosts"] = [{"rack": "a", "count": 4, "memory_mib": 16384, "vcpus": 64},
                         {"rack": "b", "count": 2, "memory_mib": 131072, "vcpus": 256}]
    lab = start_lab(document | {"vms": [
        make_vm_group("vm", 32, 1, live_migration=True, initial_hosts=["a"])]})
    assert lab.run_cli("host", "drain", "a", "--force", "--wait").returncode == 0
    # A transfer lasts at least from its target's launch until its source's last write.
    transfers = [(target.host, target.open_ns, source.write_times_ns[-1])
                 for source, target in lab.stop().instances.values() if target.is_standby]
    assert len(transfers) == 32
    # Loopback reports no speed, so each host has the 4 slots of 10 Gbit/s.
    assert max(sum(other_host == host and begin_ns <= time_ns <= end_ns
                   for other_host, begin_ns, end_ns in transfers)
               for host, time_ns, _ in transfers) <= 4
