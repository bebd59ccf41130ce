"""Fleets, queries and assertions for the tests that check where VMs run."""

from collections import Counter

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

LEASE_S = 8


def make_vm_group(name, count, memory_gib, vcpus=1, **fields):
    return {"name": name, "count": count, "memory_mib": 1024 * memory_gib, "vcpus": vcpus,
            "write_interval_ms": 100, **fields}


def make_uneven_fleet(**cluster):
    """Three racks, each with a host that is short of memory and a host that is short of vCPUs."""
    hosts = [{"rack": rack, "memory_mib": 1024 * memory_gib, "vcpus": vcpus}
             for rack in ("r1", "r2", "r3") for memory_gib, vcpus in ((32, 48), (96, 16))]
    vms = [make_vm_group("db", 2, 32, 4, priority=900, initial_hosts=["r1-h2", "r2-h2"]),
           make_vm_group("compute", 3, 2, 12, priority=700),
           make_vm_group("app", 6, 8, 2, initial_hosts=["all"]),
           make_vm_group("web", 18, 1, priority=100, initial_hosts=["all"])]
    return make_small_fleet(witness=True, **cluster) | {"hosts": hosts, "vms": vms}


def list_vms_on(lab, prefix, via="leader"):
    """Returns the names of the VMs whose host name starts with `prefix`."""
    return {name for name, vm in lab.get_vms(via).items() if (vm["host"] or "").startswith(prefix)}


def wait_for_hosts(lab, selector, via="leader", **expected):
    """Waits until each host of `selector` has the `expected` fields."""
    def are_hosts_as_expected():
        hosts = lab.get_hosts(via)
        return all(expected.items() <= hosts[name].items() for name in names)

    names = lab.resolve_selector(selector)
    wait_until(are_hosts_as_expected, description=f"{expected} for {selector}")


def wait_for_settled_vms(lab, via="leader"):
    """Returns the VMs once none is in transition, on a failed host, or about to be placed."""
    def is_settled(vm):
        if vm["state"] == "queued":
            return "no capacity" in vm["reason"] or "excluded by rule" in vm["reason"]
        return vm["state"] in ("running", "stopped", "error") and not vm["host_failed"]

    def get_settled_vms():
        vms = lab.get_vms(via)
        return all(map(is_settled, vms.values())) and vms

    return wait_until(get_settled_vms, description="a settled state of every VM")


def assert_no_leaked_reservation(lab, via="leader"):
    vms = wait_for_settled_vms(lab, via)
    for resource in ("memory_mib", "vcpus"):
        expected = Counter()
        for vm in vms.values():
            expected[vm["host"]] += vm[resource]
        for name, host in lab.get_hosts(via).items():
            assert host[f"used_{resource}"] == expected[name], name


def assert_enabled_vms_run(evidence):
    assert {vm["state"] for vm in evidence.final_vms.values() if vm["enabled"]} == {"running"}


def list_followers(lab):
    return sorted(set(lab.hosts) - {lab.get_leader()})
