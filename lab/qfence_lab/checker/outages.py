"""Finds each VM's downtime: from a host's fault to the first accepted write under a new epoch."""

from dataclasses import dataclass

from ..evidence import LeaseRow
from ..writer_log import Instance
from .history import History


@dataclass(frozen=True)
class Outage:
    old: Instance
    new: Instance | None  # The next instance that wrote, if any.
    fault_ns: int
    deadline_ns: int

    @property
    def downtime_ns(self) -> int | None:
        return self.new.write_times_ns[0] - self.fault_ns if self.new else None


def find_outages(history: History) -> list[Outage]:
    """Omits the VMs that were stopped on purpose before they ran again."""
    evidence = history.evidence
    fault_times = {lease: _find_fault_time(history, lease)
                   for leases in history.final_leases_by_boot.values() for lease in leases
                   if _is_lost(history, lease)}
    outages = []
    for instances in evidence.instances.values():
        covered_until_ns = 0
        for index, old in enumerate(instances):
            lease = history.find_final_lease(old.host, old.open_ns)
            if lease not in fault_times or lease is None or old.close_ns < fault_times[lease]:
                continue
            if not old.write_times_ns and (old.is_standby or old.open_ns < covered_until_ns):
                continue
            new = next((later for later in instances[index + 1:] if later.write_times_ns), None)
            covered_until_ns = new.write_times_ns[0] if new else evidence.end_ns
            was_stopped = any(
                row.state in ("stopped", "removed")
                and old.open_ns < row.time_ns <= covered_until_ns
                for row in history.placements_by_vm[old.disk])
            needs_operator = (not new and not evidence.vms.get(old.disk, {}).get("ha", True)
                              and evidence.final_vms.get(old.disk, {}).get("enabled"))
            if covered_until_ns > fault_times[lease] and (needs_operator or not was_stopped):
                outages.append(Outage(old, new, fault_times[lease], lease.deadline_ns))
    return outages


def _is_lost(history: History, lease: LeaseRow) -> bool:
    if history.is_disarmed(lease.host, lease.deadline_ns):
        return any(time_ns > lease.deadline_ns
                   for time_ns in history.get_event_times(lease.host, "fenced"))
    return lease.deadline_ns < history.evidence.end_ns or any(
        fault.get("target") != "daemon" and lease.host in fault["hosts"]
        and fault["applied_ns"] >= lease.time_ns for fault in history.evidence.get_faults("crash"))


def _find_fault_time(history: History, lease: LeaseRow) -> int:
    """Returns when the fault began that ended `lease`; the last renewal if none explains it."""
    times = [interval.begin_ns for interval in history.connectivity.isolations[lease.host]
             if interval.overlaps(lease.time_ns, lease.deadline_ns)]
    times += [fault["begin_ns"] for fault in history.evidence.get_faults("crash", "pause")
              if lease.host in fault["hosts"]
              and lease.time_ns <= fault["applied_ns"] <= lease.deadline_ns]
    return min(times, default=lease.time_ns)
