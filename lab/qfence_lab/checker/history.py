"""Facts derived from the evidence that several checks share."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property
from itertools import groupby
from operator import itemgetter
from typing import TypeVar

from ..evidence import NS_PER_MS, NS_PER_S, Evidence, LeaseRow, PlacementRow
from ..schema import Table
from ..writer_log import NEVER_NS, Instance
from .connectivity import Connectivity, Interval, get_fault_interval
from .short_lease import ShortLease

FENCE_MARGIN_NS = 500 * NS_PER_MS
FIRST_RESTORED_EPOCH = 1 << 52
Row = TypeVar("Row")
Key = TypeVar("Key")


def group_rows(rows: Iterable[Row], get_key: Callable[[Row], Key]) -> dict[Key, list[Row]]:
    """An absent key of the result has no rows."""
    groups = defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


class History:
    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.connectivity = Connectivity(evidence)
        # On separate machines, a first write can seem to precede the grant that permitted it.
        self.clock_skew_ns = int(evidence.inventory.get("clock_skew_ms", 0)) * NS_PER_MS

    @cached_property
    def longest_lease_ns(self) -> int:
        sources = [self.evidence.inventory, *self.evidence.get_faults("set"),
                   *self.evidence.cluster_events]
        return int(max(source.get("lease_ms", 0) for source in sources)) * NS_PER_MS

    @cached_property
    def short_lease(self) -> ShortLease | None:
        """That of the run's least failover delay, if it is shorter than the lease."""
        sources = [self.evidence.inventory, *self.evidence.get_faults("set")]
        leases = [ShortLease(source["failover_delay_ms"] * NS_PER_MS) for source in sources
                  if source.get("failover_delay_ms")]
        return min((lease for lease in leases if lease.length_ns < self.longest_lease_ns),
                   default=None)

    @cached_property
    def placements(self) -> list[PlacementRow]:
        return sorted(self.evidence.placements, key=lambda row: row.revision)

    @cached_property
    def placements_by_vm(self) -> dict[str, list[PlacementRow]]:
        return group_rows(self.placements, lambda row: row.vm)

    @cached_property
    def instances_by_host(self) -> dict[str, list[Instance]]:
        return group_rows(self.evidence.writer_log.iterate_instances(), lambda row: row.host)

    @cached_property
    def events_by_host(self) -> dict[str, list[Table]]:
        return group_rows(self.evidence.host_events, itemgetter("host"))

    @cached_property
    def requests(self) -> list[Table]:
        """Ordered by `invoke_ns`, which excludes the time that a request waited for a socket."""
        return sorted((row | {"invoke_ns": row.get("dispatch_ns") or row["invoke_ns"]}
                       for row in self.evidence.requests), key=itemgetter("invoke_ns"))

    @cached_property
    def requests_by_vm(self) -> dict[str, list[Table]]:
        return group_rows(self.requests, itemgetter("vm"))

    @cached_property
    def acknowledged(self) -> list[Table]:
        return sorted((row for row in self.requests
                       if row["result"] == "ok" and row.get("revision")),
                      key=itemgetter("revision"))

    @cached_property
    def reads(self) -> list[Table]:
        """The linearizable reads of single VMs."""
        return [row for row in self.evidence.polls if row.get("stale") is False]

    @cached_property
    def reads_by_vm(self) -> dict[str, list[Table]]:
        return group_rows(self.reads, lambda row: str(row["vm"]["name"]))

    @cached_property
    def final_leases_by_boot(self) -> dict[str, list[LeaseRow]]:
        """Each host's last row of each incarnation. A restored cluster can give a host an
        incarnation that it had in the previous one, so in such a run a crash also ends one."""
        epochs = [row.epoch for row in self.evidence.placements]
        epochs += [row.epoch for row in self.evidence.writer_log.iterate_instances()]
        has_restore = max(epochs, default=0) >= FIRST_RESTORED_EPOCH
        final_rows = {}
        for host, rows in self.evidence.leases.items():
            crash_times = sorted(
                fault["applied_ns"] for fault in self.evidence.get_faults("crash")
                if has_restore and fault.get("target", "host") == "host" and host in fault["hosts"])
            final_rows[host] = [[*group][-1] for _, group in groupby(
                rows, lambda row: (row.incarnation, bisect_left(crash_times, row.time_ns)))]
        return final_rows

    @cached_property
    def final_leases(self) -> dict[tuple[str, int], LeaseRow]:
        """The last row of each (host, incarnation)."""
        return {(row.host, row.incarnation): row
                for rows in self.evidence.leases.values() for row in rows}

    @cached_property
    def storage_faults(self) -> list[Interval]:
        """The intervals in which a healthy VM may be unable to write."""
        return [get_fault_interval(self.evidence, fault) for fault in self.evidence.faults
                if fault["action"] in ("crash_storage", "hold_writes")
                or fault["action"] == "partition" and fault.get("storage")]

    def get_placements_at(self, revision: int) -> dict[str, PlacementRow]:
        """Returns each VM's last row up to `revision`."""
        return {row.vm: row for row in self.placements if row.revision <= revision}

    def get_event_times(self, host: str, *events: str) -> list[int]:
        return sorted(row["time_ns"] for row in self.events_by_host[host] if row["event"] in events)

    def find_lease(self, host: str, time_ns: int) -> LeaseRow | None:
        """Returns the last row of `host` at or before `time_ns`."""
        rows = self.evidence.leases.get(host, [])
        index = bisect_right(rows, time_ns, key=lambda row: row.time_ns)
        return rows[index - 1] if index else None

    def find_final_lease(self, host: str, time_ns: int) -> LeaseRow | None:
        """Returns the last row of the newest incarnation that `host` had leased by `time_ns`."""
        lease = self.find_lease(host, time_ns + self.clock_skew_ns)
        return next(row for row in self.final_leases_by_boot[host]
                    if row.time_ns >= lease.time_ns
                    and row.incarnation == lease.incarnation) if lease else None

    def find_fenced_lease(self, event: Table) -> LeaseRow | None:
        """Returns the last row of the incarnation that the host event `fenced` names."""
        host = event["host"]
        lease = self.find_final_lease(host, event["time_ns"])
        if "incarnation" not in event or lease and lease.incarnation == event["incarnation"]:
            return lease
        return self.final_leases.get((host, event["incarnation"]))

    def get_margin_end_ns(self, lease: LeaseRow | None) -> int:
        """Subtracts what two clocks may drift apart during one lease, at 0.1% each."""
        return (lease.deadline_ns + FENCE_MARGIN_NS - self.longest_lease_ns // 500
                - self.clock_skew_ns) if lease else 0

    def find_leader(self, time_ns: int) -> str | None:
        """Returns the last host that was elected before `time_ns`."""
        return next((row["host"] for row in reversed(self.evidence.host_events)
                     if row["event"] == "elected" and row["time_ns"] < time_ns), None)

    def get_earliest_append_ns(self, revision: int) -> int:
        """The leader appended `revision` after each request with a lower one was sent."""
        index = bisect_left(self.acknowledged, revision, key=itemgetter("revision"))
        return int(self.acknowledged[index - 1]["invoke_ns"]) if index else 0

    def find_stop_order(self, instance: Instance) -> PlacementRow | None:
        """Returns the committed change that told the host to stop `instance`."""
        return next((row for row in self.placements_by_vm[instance.disk]
                     if row.state == "stopping" and row.epoch == instance.epoch), None)

    def find_migration_order(self, instance: Instance) -> PlacementRow | None:
        """Returns the committed change that began the last migration of `instance`, unless it
        ran again afterwards."""
        order = None
        for row in self.placements_by_vm[instance.disk]:
            if row.epoch == instance.epoch and row.state in ("migrating", "running"):
                order = (order or row) if row.state == "migrating" else None
        return order

    def find_migration_target(self, source: Instance) -> Instance | None:
        """Returns the standby that a committed migration opened beside `source`, if it wrote."""
        order = self.find_migration_order(source)
        return next((instance for instance in self.evidence.instances[source.disk]
                     if order and instance.is_standby and instance.write_times_ns
                     and order.time_ns - NS_PER_S < instance.open_ns < source.close_ns
                     and instance.epoch > source.epoch), None)

    def was_killed(self, instance: Instance, end_ns: int) -> bool:
        return any(instance.disk in row.get("killed", row["vms"])
                   and instance.open_ns - NS_PER_S < row["begin_ns"] < end_ns
                   for row in self.evidence.get_faults("kill_vm"))

    def is_disarmed(self, host: str, time_ns: int) -> bool:
        """A host may be disarmed from a disarm request until it acknowledges the next arm."""
        for fault in self.evidence.get_faults("disarm"):
            arm_ns = min((row["begin_ns"] for row in self.evidence.get_faults("arm")
                          if row["begin_ns"] > fault["begin_ns"]), default=NEVER_NS)
            end_ns = min((armed_ns for armed_ns in self.get_event_times(host, "host_armed")
                          if armed_ns > arm_ns), default=NEVER_NS)
            if fault["begin_ns"] <= time_ns <= end_ns:
                return True
        return False

    def was_stop_requested(self, instance: Instance) -> bool:
        return any(row.epoch >= instance.epoch and row.host == instance.host
                   and row.state in ("stopping", "migrating") and row.time_ns <= instance.close_ns
                   for row in self.placements_by_vm[instance.disk])
