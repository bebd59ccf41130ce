"""Builds scenario documents: dictionaries with the structure of a scenario file."""

import tempfile
from pathlib import Path

from .limits import count_cores, list_exceeded_limits
from .scenario_parser import parse_scenario
from .schema import Table

FULL_HOSTS_PER_RACK = 20
# name, VMs among 400, memory_mib, vcpus, priority, write_interval_ms
_VM_CLASSES = (
    ("ledger", 3, 131072, 32, 1000, 20),
    ("db", 12, 49152, 16, 900, 50),
    ("service", 60, 16384, 8, 700, 250),
    ("app", 125, 8192, 4, 500, 500),
    ("web", 125, 3072, 2, 400, 500),
    ("dev", 75, 2048, 1, 100, 1000),
)


def make_event(at_s: float, action: str, **arguments: object) -> Table:
    return {"at_s": round(at_s, 3), "action": action, **arguments}


def make_small_fleet(rack_count: int = 5, hosts_per_rack: int = 1, vm_count: int = 10,
                     **cluster: object) -> Table:
    """Hosts r1-h1, r2-h1, ... with capacity for 16 of the VMs vm-1, vm-2, ... each."""
    return _make_document(
        [{"rack": f"r{number}", "count": hosts_per_rack, "memory_mib": 16384, "vcpus": 32}
         for number in range(1, rack_count + 1)],
        [{"name": "vm", "count": vm_count, "memory_mib": 1024, "vcpus": 1,
          "write_interval_ms": 50}] if vm_count else [], cluster)


def make_fleet(hosts_per_rack: int | None = None, rack_count: int = 4, vms_per_host: int = 40,
               **cluster: object) -> Table:
    """Racks r1, r2, ... and a witness, with uneven VMs that fill two thirds of the memory.

    By default it has 80 hosts and 3,200 VMs, or fewer if this machine is too small.
    """
    hosts_per_rack = hosts_per_rack or choose_hosts_per_rack()
    vm_count = rack_count * hosts_per_rack * vms_per_host
    return _make_document(
        [{"rack": f"r{number}", "count": hosts_per_rack,
          "memory_mib": max(524288 * vms_per_host // 40, 262144),
          "vcpus": max(256 * vms_per_host // 40, 128)} for number in range(1, rack_count + 1)],
        [{"name": name, "count": max(1, round(vm_count * share / 400)), "memory_mib": memory_mib,
          "vcpus": vcpus, "priority": priority, "write_interval_ms": write_interval_ms}
         for name, share, memory_mib, vcpus, priority, write_interval_ms in _VM_CLASSES],
        {"witness": True, **cluster})


def choose_hosts_per_rack() -> int:
    """Returns the largest size, up to FULL_HOSTS_PER_RACK, at which four racks run well here."""
    count = FULL_HOSTS_PER_RACK if count_cores() >= 8 else count_cores() + 1
    while count > 1 and list_exceeded_limits(parse_scenario(make_fleet(count)),
                                             Path(tempfile.gettempdir())):
        count //= 2
    return count


def _make_document(hosts: list[Table], vms: list[Table], cluster: Table) -> Table:
    """A value of None in `cluster` selects the production default."""
    cluster = {"lease_ms": 8000, **cluster}
    return {"seed": 1, "duration_s": 20, "storage": {"mode": "audit"}, "hosts": hosts, "vms": vms,
            "cluster": {key: value for key, value in cluster.items() if value is not None}}
