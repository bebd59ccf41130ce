"""P1, P2, and the absence of fences and VM stops that no fault explains."""

from itertools import pairwise

from .evidence import SECOND_NS

LEASE_END_EVENTS = ("lease_lost", "reset", "revoked", "fenced")
# A host reports lost storage, and its return, within this time.
STORAGE_REPORT_NS = 10 * SECOND_NS
# The storage timeout is 30 s. A probe that was already late when the cut began shortens it.
MIN_STORAGE_LOSS_NS = 25 * SECOND_NS
FENCE_MARGIN_NS = SECOND_NS // 2


def get_margin_end_ns(evidence, deadline_ns):
    """Subtracts what two clocks may drift apart during one lease, at 0.1% each."""
    return deadline_ns + FENCE_MARGIN_NS - evidence.lease_ns // 500 - evidence.tolerance_ns


def check_single_writer(evidence, _):
    for instances in evidence.instances_by_vm.values():
        for index, new in enumerate(instances):
            if index and new.epoch <= instances[index - 1].epoch:
                yield f"{new} follows {instances[index - 1]} without a higher epoch"
        for old, new in pairwise(instances):
            if old.write_times_ns and old.write_times_ns[-1] >= new.open_ns:
                yield (f"{old} wrote at {evidence.format_time(old.write_times_ns[-1])}, after "
                       f"{new} opened the disk at {evidence.format_time(new.open_ns)}")


def check_writes_under_lease(evidence, _):
    slack_ns = evidence.tolerance_ns
    for host, instances in evidence.instances_by_host.items():
        lapses = [(old.deadline_ns + slack_ns, new.time_ns - slack_ns)
                  for old, new in pairwise(evidence.leases_by_host[host])
                  if old.deadline_ns < new.time_ns]
        for instance in instances:
            deadline_ns = evidence.get_deadline_ns(instance)
            last_ns = instance.last_attempt_ns
            if last_ns > deadline_ns + slack_ns:
                yield (f"{instance} used its disk at {evidence.format_time(last_ns)}, after the "
                       f"deadline at {evidence.format_time(deadline_ns)}")
            elif any(instance.count_writes(*lapse) for lapse in lapses):
                yield f"{instance} wrote between a deadline and the next renewal"


def check_starts_after_deadline(evidence, timeline):
    """Until the margin ends, only a stop that the old host could confirm permits a move."""
    for instances in evidence.instances_by_vm.values():
        for old, new in pairwise(instances):
            deadline_ns = evidence.get_deadline_ns(old)
            if old.host == new.host or new.open_ns > get_margin_end_ns(evidence, deadline_ns):
                continue
            was_stopped = (evidence.find_stop_order(old) or evidence.was_killed(old)
                           or timeline.was_storage_cut(old.host, old.open_ns, new.open_ns))
            if not (was_stopped and old.close_ns <= new.open_ns and (
                    timeline.may_reach_majority([old.host], old.last_attempt_ns, new.open_ns)
                    or timeline.may_deliver_after_pause(old.host, old.close_ns, new.open_ns))):
                yield (f"{new} started at {evidence.format_time(new.open_ns)} without a confirmed "
                       f"stop of {old}, which closed at {evidence.format_time(old.close_ns)} and "
                       f"had its deadline at {evidence.format_time(deadline_ns)}")


def check_fences_after_margin(evidence, _):
    """A fence follows every deadline of its incarnation, also one that was granted afterwards."""
    for row in evidence.host_events:
        if row["event"] == "fenced":
            deadline_ns = evidence.deadlines_ns.get((row["host"], row["incarnation"]), 0)
            if row["time_ns"] < get_margin_end_ns(evidence, deadline_ns):
                yield (f"{row['host']} was fenced at {evidence.format_time(row['time_ns'])}, less "
                       f"than the margin after its deadline at {evidence.format_time(deadline_ns)}")


def is_obsolete_join(evidence, timeline, join):
    """Whether a new leader may have committed a Join that was appended before its host crashed."""
    append_ns = evidence.get_earliest_append_ns(join.get("revision", 0))
    election_ns = max((row["time_ns"] for row in evidence.host_events if row["event"] == "elected"
                       and row["time_ns"] < join["time_ns"]), default=0)
    has_lease = (join["host"], join.get("incarnation")) in evidence.deadlines_ns
    return not has_lease and any(
        condition.action in ("crash", "reset") and condition.target != "daemon"
        and 0 < append_ns < condition.row["applied_ns"]
        for condition in timeline.select_conditions(join["host"], append_ns, election_ns))


def check_fence_causes(evidence, timeline):
    """The first sign of each incarnation's end follows faults that a lease need not tolerate."""
    for host, rows in evidence.events_by_host.items():
        join_ns = None  # None between two incarnations.
        for row in rows:
            time_ns = row["time_ns"]
            if row["event"] == "joined":
                join_ns = None if is_obsolete_join(evidence, timeline, row) else time_ns
            elif row["event"] in LEASE_END_EVENTS and time_ns < evidence.end_ns:
                interval = time_ns - evidence.lease_ns, time_ns + evidence.tolerance_ns
                if row["event"] == "reset":
                    is_explained = any(
                        condition.target in ("host", "watchdog") and condition.action != "reset"
                        for condition in timeline.select_conditions(host, *interval))
                else:
                    # A revocation may wait for a quorum long after the last renewal.
                    lease = evidence.find_lease(host, time_ns)
                    renewal_ns = lease.deadline_ns - evidence.lease_ns if lease else 0
                    is_explained = join_ns is None or timeline.may_lose_lease(
                        host, min(max(renewal_ns, join_ns), interval[0]), interval[1])
                if not is_explained:
                    yield (f"no fault explains {row['event']} of {host} at "
                           f"{evidence.format_time(time_ns)}: {row['reason']}")
                join_ns = None


def check_freeze_causes(evidence, timeline):
    """A fault that a lease must tolerate pauses no VM."""
    for row in evidence.host_events:
        if row["event"] == "frozen" and row["time_ns"] < evidence.end_ns and not (
                timeline.may_lose_lease(row["host"], row["time_ns"] - evidence.lease_ns,
                                        row["time_ns"] + evidence.tolerance_ns)):
            yield (f"no fault explains the freeze of {row['host']} at "
                   f"{evidence.format_time(row['time_ns'])}")


def is_stop_order_explained(evidence, timeline, instance, order):
    return all(timeline.was_storage_cut(instance.host, end_ns - STORAGE_REPORT_NS, end_ns)
               for end_ns in (order.time_ns, order.time_ns - MIN_STORAGE_LOSS_NS)) or any(
        request["op"] != "enable" and (
            request["revision"] == order.revision or (
                request["result"] == "unknown"
                and request["invoke_ns"] < order.time_ns + evidence.tolerance_ns))
        for request in evidence.requests_by_vm[instance.vm])


def is_blocked_until_lease_end(evidence, instance):
    """An undrained VM loses its connection in the freeze, and must reopen it after a thaw."""
    events = [row["event"] for row in evidence.events_by_host[instance.host]
              if row["time_ns"] > instance.close_ns - SECOND_NS
              and row["event"] in ("undrained", "thawed", *LEASE_END_EVENTS)]
    later_events = [event for event in events if event != "undrained"]
    return events[:1] == ["undrained"] and later_events[:1] != ["thawed"]


def check_stop_causes(evidence, timeline):
    """An instance ends only by a request, a fault of its own, or the end of its host's lease."""
    for instance in evidence.instances:
        order = evidence.find_stop_order(instance)
        if order and not is_stop_order_explained(evidence, timeline, instance, order):
            yield (f"no request or fault explains revision={order.revision} at "
                   f"{evidence.format_time(order.time_ns)}, which stops {instance}")
        if order or instance.close_ns >= evidence.end_ns - evidence.tolerance_ns:
            continue
        begin_ns = instance.open_ns - SECOND_NS
        end_ns = instance.close_ns + SECOND_NS
        if not (any(row["event"] in LEASE_END_EVENTS and begin_ns < row["time_ns"] < end_ns
                    for row in evidence.events_by_host[instance.host])
                or is_blocked_until_lease_end(evidence, instance)
                or any(condition.action == "crash" and condition.target != "daemon" for condition
                       in timeline.select_conditions(instance.host, begin_ns, end_ns))
                or evidence.was_killed(instance)):
            yield (f"no fault explains the end of {instance} at "
                   f"{evidence.format_time(instance.close_ns)}")


def check_exits(evidence, _):
    for row in evidence.host_events:
        if row["event"] == "unexpected_exit":
            yield f"a process of {row['host']} ended by itself: {row['reason']}"
