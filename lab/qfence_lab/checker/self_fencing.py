"""P2: a host writes only within its lease, and its VMs start elsewhere only after the deadline."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from itertools import pairwise

from ..evidence import NS_PER_S, LeaseRow
from ..writer_log import NEVER_NS, Instance
from .connectivity import get_fault_interval
from .history import History

DELIVERY_NS = NS_PER_S


def check_self_fencing(history: History) -> Iterator[str]:
    yield from _check_lease_lengths(history)
    yield from _check_writes(history)
    yield from _check_fence_times(history)
    for instances in history.evidence.instances.values():
        for old, new in pairwise(instances):
            if old.host != new.host:
                yield from _check_takeover(history, old, new)


def _check_lease_lengths(history: History) -> Iterator[str]:
    format_time = history.evidence.format_time
    for rows in history.evidence.leases.values():
        for row in rows:
            if row.deadline_ns - row.time_ns > history.longest_lease_ns:
                yield (f"{row.host} held the deadline {format_time(row.deadline_ns)} at "
                       f"{format_time(row.time_ns)}, more than lease_ms ahead")


def _list_lease_gaps(rows: list[LeaseRow]) -> list[tuple[int, int]]:
    """Returns the open intervals, after the first grant, in which the host held no lease."""
    return [(row.deadline_ns, following.time_ns) for row, following in pairwise(rows)
            if following.time_ns > row.deadline_ns]


def _check_writes(history: History) -> Iterator[str]:
    evidence = history.evidence
    gaps = {host: _list_lease_gaps(rows) for host, rows in evidence.leases.items()}
    for instance in evidence.writer_log.iterate_instances():
        lease = history.find_final_lease(instance.host, instance.open_ns)
        if lease is None:
            yield f"{instance} opened its disk before its host had a lease"
            continue
        if instance.open_ns > lease.deadline_ns and not history.is_disarmed(
                instance.host, instance.open_ns) and not _was_held(
                history, instance, instance.open_ns, lease.deadline_ns):
            yield f"{instance} opened its disk after its host's deadline"
        # A rejected write also shows a running VM.
        attempts: list[Sequence[int]] = [instance.write_times_ns, instance.rejected_times_ns]
        late_writes = (
            (time_ns, deadline_ns)
            for deadline_ns, renewal_ns in [*gaps[instance.host], (lease.deadline_ns, NEVER_NS)]
            for times in attempts
            for time_ns in times[bisect_right(times, deadline_ns):bisect_left(times, renewal_ns)]
            if time_ns + history.clock_skew_ns < renewal_ns
            and not history.is_disarmed(instance.host, time_ns)
            and not _was_held(history, instance, time_ns, deadline_ns))
        if late_write := next(late_writes, None):
            yield (f"{instance} wrote at {evidence.format_time(late_write[0])}, after its host's "
                   f"deadline {evidence.format_time(late_write[1])}")


def _was_held(history: History, instance: Instance, write_ns: int, deadline_ns: int) -> bool:
    """Whether the write can have been sent by `deadline_ns`, and delivered by the end of a
    hold_writes fault. A VM has one request in flight, so it sent a second one after that end."""
    holds = [get_fault_interval(history.evidence, fault)
             for fault in history.evidence.get_faults("hold_writes")
             if instance.host in fault["hosts"]]
    return any(hold.begin_ns <= deadline_ns <= hold.end_ns + DELIVERY_NS for hold in holds) and any(
        0 <= write_ns - hold.end_ns <= DELIVERY_NS
        and all(bisect_left(times, hold.end_ns) == bisect_left(times, write_ns)
                for times in (instance.write_times_ns, instance.rejected_times_ns))
        for hold in holds)


def _check_fence_times(history: History) -> Iterator[str]:
    format_time = history.evidence.format_time
    for row in history.evidence.get_host_events("fenced"):
        lease = history.find_fenced_lease(row)
        if lease and row["time_ns"] < history.get_margin_end_ns(lease):
            yield (f"{lease.host} was declared fenced at {format_time(row['time_ns'])}, before its "
                   f"deadline {format_time(lease.deadline_ns)} and the margin had passed")


def _check_takeover(history: History, old: Instance, new: Instance) -> Iterator[str]:
    lease = history.find_final_lease(old.host, old.open_ns)
    takeover_ns = new.takeover_ns
    if lease is None or takeover_ns is None or takeover_ns > history.get_margin_end_ns(lease):
        return
    if not _could_confirm_stop(history, old, takeover_ns):
        format_time = history.evidence.format_time
        yield (f"{new} started at {format_time(takeover_ns)}, before the deadline "
               f"{format_time(lease.deadline_ns)} and the margin of {old.host}, which had not "
               "confirmed a stop")


def _could_confirm_stop(history: History, old: Instance, takeover_ns: int) -> bool:
    if old.last_activity_ns >= takeover_ns:
        return False
    if history.connectivity.was_always_isolated(old.host, old.last_activity_ns, takeover_ns):
        return False
    if history.was_stop_requested(old) or old.is_standby and not old.write_times_ns:
        return True
    # Otherwise the instance must have ended on a host that was still able to report it.
    failure_times = history.get_event_times(old.host, "reset")
    failure_times += [fault["begin_ns"] for fault in history.evidence.get_faults("crash")
                      if fault.get("target") != "daemon" and old.host in fault["hosts"]]
    if any(interval.overlaps(old.last_activity_ns, takeover_ns)
           for interval in history.storage_faults):
        return True  # The block service cannot tell when the instance ended.
    return old.close_ns < history.evidence.end_ns and not any(
        old.open_ns <= time_ns <= old.close_ns for time_ns in failure_times)
