"""Facts derived from the evidence that several checks share."""

from bisect import bisect_right
from collections import defaultdict
from functools import cached_property

from ..evidence import NS_PER_MS, Evidence, LeaseRow, PlacementRow
from ..schema import Table
from ..writer_log import NEVER_NS, Instance
from .connectivity import Connectivity, Interval, get_fault_interval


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
    def placements_by_vm(self) -> dict[str, list[PlacementRow]]:
        rows = defaultdict(list)
        for row in self.evidence.placements:
            rows[row.vm].append(row)
        return rows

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

    @cached_property
    def _host_events(self) -> dict[tuple[str, str], list[Table]]:
        rows = defaultdict(list)
        for row in self.evidence.host_events:
            rows[row["host"], row["event"]].append(row)
        return rows

    def get_event_times(self, host: str, *events: str) -> list[int]:
        return sorted(row["time_ns"] for event in events for row in self._host_events[host, event])

    def find_final_lease(self, host: str, time_ns: int) -> LeaseRow | None:
        """Returns the last row of the newest incarnation that `host` had leased by `time_ns`."""
        rows = self.evidence.leases[host]
        index = bisect_right(rows, time_ns + self.clock_skew_ns, key=lambda row: row.time_ns)
        return self.final_leases[host, rows[index - 1].incarnation] if index else None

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
