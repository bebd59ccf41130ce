"""The validated content of a scenario file."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

from .boot_load import BootLoad
from .schema import Table

WITNESS_NAME = "witness"
LEADER_SELECTORS = ("leader", "leader-rack", "leader-quarter")
DEFAULT_LEASE_MS = 45_000
DEFAULT_FAILOVER_DELAY_MS = 10_000
VMS_PER_SHARD = 1_000
# A shard serves a recovery's opens on one core, so the first shards are smaller.
SMALL_SHARD_COUNT = 8
VMS_PER_SMALL_SHARD = 400


@dataclass(frozen=True)
class HostSpec:
    name: str
    rack: str = ""
    memory_mib: int = 0
    vcpus: int = 0
    is_spare: bool = False  # Not a founder: it joins with the add_host action.
    launch_ms: int = 0  # The host's time for each launch of a stand-in VM.
    device_timeout_s: int = 0  # Of the watchdog device that its timer imitates, or 0.

    @property
    def is_witness(self) -> bool:
        return self.name == WITNESS_NAME

    def describe_role(self) -> Table:
        """Returns the keys of the host's table in cluster.toml, except its addresses."""
        if self.is_witness:
            return {"name": self.name, "witness": True}
        return {"name": self.name, "rack": self.rack, "memory_mib": self.memory_mib,
                "vcpus": self.vcpus}


@dataclass(frozen=True)
class VmSpec:
    name: str
    group: str
    initial_hosts: list[str]
    fields: Table  # The VM's specification in the API's terms, without its name.
    boot_load: BootLoad | None = None


@dataclass(frozen=True)
class Event:
    event_index: int
    at_s: float
    action: str
    arguments: Table  # With defaults filled in.


@dataclass
class Scenario:
    document: Table  # As it was parsed.
    seed: int
    duration_s: float
    settings: Table  # The keys of [cluster] that are cluster settings; omitted ones are absent.
    storage: Table
    link_count: int
    hypervisor: str
    daemon_options: Table
    voters: list[HostSpec]  # The hosts, then the witness.
    vms: list[VmSpec]
    rules: list[Table]
    events: list[Event] = field(default_factory=list)

    @property
    def lease_ms(self) -> int:
        return int(self.settings.get("lease_ms", DEFAULT_LEASE_MS))

    @property
    def failover_delay_ms(self) -> int:
        return int(self.settings.get("failover_delay_ms", DEFAULT_FAILOVER_DELAY_MS))

    @property
    def shard_count(self) -> int:
        default_count = max(1 + len(self.vms) // VMS_PER_SHARD,
                            min(len(self.vms) // VMS_PER_SMALL_SHARD, SMALL_SHARD_COUNT))
        return int(self.storage.get("shard_count", min(default_count, 64)))

    @cached_property
    def hosts(self) -> list[HostSpec]:
        return [voter for voter in self.voters if not voter.is_witness]

    @cached_property
    def known_names(self) -> dict[str, dict[str, None]]:
        """The ordered set of valid names for each kind of Field.refers_to."""
        racks = [host.rack for host in self.hosts]
        voters = [voter.name for voter in self.voters]
        return {
            "selector": dict.fromkeys(["all", *LEADER_SELECTORS, *racks, *voters]),
            "host": dict.fromkeys(voters),
            "vm": dict.fromkeys(vm.name for vm in self.vms),
            "vm_or_group": dict.fromkeys(name for vm in self.vms for name in (vm.group, vm.name)),
        }

    def resolve_vms(self, names_or_groups: Iterable[str]) -> list[str]:
        selected = set(names_or_groups)
        return [vm.name for vm in self.vms if vm.name in selected or vm.group in selected]
