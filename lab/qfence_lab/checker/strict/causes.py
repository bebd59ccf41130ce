"""Each fence, freeze, VM stop and election follows faults beyond the tolerated ones."""

from collections.abc import Iterator
from itertools import pairwise

from ...evidence import NS_PER_S, PlacementRow
from ...schema import Table
from ...writer_log import Instance
from ..history import History
from .capacity_reclamation import CapacityReclamation
from .timeline import Timeline

LEASE_END_EVENTS = ("lease_lost", "reset", "revoked", "fenced")
# A host reports lost storage, and its return, within this time.
STORAGE_REPORT_NS = 10 * NS_PER_S
# The storage timeout is 30 s. A probe that was already late when the cut began shortens it.
MIN_STORAGE_LOSS_NS = 25 * NS_PER_S
ELECTION_NS = 8 * NS_PER_S  # From the end of a fault to the last election that it explains.
OVERDUE_STOP_NS = 20 * NS_PER_S  # After this, unconfirmed stops can revoke a host that renews.
OVERDUE_STOP_REASON = "VMs that must move"  # In the reason of such a revocation.


def is_obsolete_join(history: History, timeline: Timeline, join: Table) -> bool:
    """Whether a new leader may have committed a Join that was appended before its host crashed."""
    evidence = history.evidence
    append_ns = history.get_earliest_append_ns(join.get("revision", 0))
    election_ns = max((row["time_ns"] for row in evidence.host_events if row["event"] == "elected"
                       and row["time_ns"] < join["time_ns"]), default=0)
    has_lease = (join["host"], join.get("incarnation")) in history.final_leases
    return not has_lease and any(
        condition.action in ("crash", "reset") and condition.target != "daemon"
        and 0 < append_ns < condition.row["applied_ns"]
        for condition in timeline.select_conditions(join["host"], append_ns, election_ns))


def has_overdue_stop(history: History, timeline: Timeline, host: str, time_ns: int) -> bool:
    """Whether the watchdog of `host` was paused at time_ns, with a stop that is overdue. A device
    would have reset such a host, but the lab's timer runs until the end of the lease."""
    return any(
        condition.action == "pause" and condition.target == "watchdog"
        for condition in timeline.select_conditions(host, time_ns, time_ns)
    ) and any(
        instance.host == host and instance.close_ns > time_ns
        and (order := history.find_stop_order(instance))
        and order.time_ns + OVERDUE_STOP_NS <= time_ns + history.clock_skew_ns
        for instance in history.evidence.writer_log.iterate_instances())


def check_fence_causes(history: History, timeline: Timeline) -> Iterator[str]:
    """The first sign of each incarnation's end follows faults that a lease need not tolerate."""
    evidence = history.evidence
    for host, rows in history.events_by_host.items():
        join_ns = None  # None between two incarnations.
        for row in rows:
            time_ns = row["time_ns"]
            if row["event"] == "joined":
                join_ns = None if is_obsolete_join(history, timeline, row) else time_ns
            elif row["event"] in LEASE_END_EVENTS and time_ns < evidence.end_ns:
                interval = time_ns - history.longest_lease_ns, time_ns + history.clock_skew_ns
                if row["event"] == "reset":
                    is_explained = any(
                        condition.target in ("host", "watchdog") and condition.action != "reset"
                        for condition in timeline.select_conditions(host, *interval))
                else:
                    # A revocation may wait for a quorum long after the last renewal.
                    lease = history.find_lease(host, time_ns)
                    renewal_ns = lease.deadline_ns - history.longest_lease_ns if lease else 0
                    is_explained = join_ns is None or timeline.may_lose_lease(
                        host, min(max(renewal_ns, join_ns), interval[0]), interval[1]
                    ) or (row["event"] == "revoked" and OVERDUE_STOP_REASON in row["reason"]
                          and has_overdue_stop(history, timeline, host, time_ns))
                if not is_explained:
                    yield (f"no fault explains {row['event']} of {host} at "
                           f"{evidence.format_time(time_ns)}: {row['reason']}")
                join_ns = None


def check_freeze_causes(history: History, timeline: Timeline) -> Iterator[str]:
    """A fault that a lease must tolerate pauses no VM."""
    evidence = history.evidence
    for row in evidence.host_events:
        if row["event"] == "frozen" and row["time_ns"] < evidence.end_ns and not (
                timeline.may_lose_lease(row["host"], row["time_ns"] - history.longest_lease_ns,
                                        row["time_ns"] + history.clock_skew_ns, is_freeze=True)):
            yield (f"no fault explains the freeze of {row['host']} at "
                   f"{evidence.format_time(row['time_ns'])}")


def is_stop_order_explained(history: History, timeline: Timeline, instance: Instance,
                            order: PlacementRow) -> bool:
    return all(timeline.was_storage_cut(instance.host, end_ns - STORAGE_REPORT_NS, end_ns)
               for end_ns in (order.time_ns, order.time_ns - MIN_STORAGE_LOSS_NS)) or any(
        request["op"] != "enable" and (
            request["revision"] == order.revision or (
                request["result"] == "unknown"
                and request["invoke_ns"] < order.time_ns + history.clock_skew_ns))
        for request in history.requests_by_vm[instance.disk])


def find_latest_end_ns(history: History, timeline: Timeline, instance: Instance) -> int | None:
    """An undrained VM loses its connection in the freeze, and must reopen it as soon as its host
    has thawed and reaches the storage. Returns None if its host's lease ends before a thaw."""
    rows = [row for row in history.events_by_host[instance.host]
            if row["time_ns"] > instance.close_ns - NS_PER_S
            and row["event"] in ("undrained", "thawed", *LEASE_END_EVENTS)]
    if not rows or rows[0]["event"] != "undrained":
        return instance.close_ns
    row = next((row for row in rows if row["event"] != "undrained"), None)
    if not row or row["event"] != "thawed":
        return None
    time_ns = int(row["time_ns"])
    for begin_ns, end_ns in sorted(
            condition.get_outer_interval() for condition in timeline.conditions
            if condition.row.get("storage") and instance.host in condition.hosts):
        if begin_ns <= time_ns < end_ns:
            time_ns = end_ns
    return time_ns


def check_stop_causes(history: History, timeline: Timeline) -> Iterator[str]:
    """An instance ends only by a request, a fault of its own, the end of its host's lease, or to
    make room for another VM."""
    evidence = history.evidence
    reclamation = CapacityReclamation(history, timeline)
    for instance in evidence.writer_log.iterate_instances():
        order = history.find_stop_order(instance)
        if order and not (is_stop_order_explained(history, timeline, instance, order)
                          or reclamation.explains_preemption(order)):
            yield (f"no request or fault explains revision={order.revision} at "
                   f"{evidence.format_time(order.time_ns)}, which stops {instance}")
        if order or instance.close_ns >= evidence.end_ns - history.clock_skew_ns:
            continue
        migration = history.find_migration_order(instance)
        if (migration and history.find_migration_target(instance)
                and reclamation.explains_migration(migration)):
            continue
        if (latest_end_ns := find_latest_end_ns(history, timeline, instance)) is None:
            continue
        begin_ns, end_ns = instance.open_ns - NS_PER_S, latest_end_ns + NS_PER_S
        if not (any(row["event"] in LEASE_END_EVENTS and begin_ns < row["time_ns"] < end_ns
                    for row in history.events_by_host[instance.host])
                or any(condition.action == "crash" and condition.target != "daemon" for condition
                       in timeline.select_conditions(instance.host, begin_ns, end_ns))
                or history.was_killed(instance, latest_end_ns)):
            yield (f"no fault explains the end of {instance} at "
                   f"{evidence.format_time(instance.close_ns)}")


def check_election_causes(history: History, timeline: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for old, new in pairwise(row for row in evidence.host_events if row["event"] == "elected"):
        leader, interval = old["host"], (new["time_ns"] - ELECTION_NS, new["time_ns"])
        if (evidence.start_ns < new["time_ns"] < evidence.end_ns and leader != "witness"
                and timeline.must_reach_majority([leader], *interval)
                and not timeline.is_delayed(leader, *interval)):
            yield (f"no fault explains that {new['host']} replaced the leader {leader} at "
                   f"{evidence.format_time(new['time_ns'])}")
