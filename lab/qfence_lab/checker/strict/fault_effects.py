"""The lab applied the faults that it recorded."""

from collections.abc import Iterator
from itertools import product

from ...evidence import NS_PER_S
from ..history import History
from .timeline import Timeline

# A write that was sent before its process stopped may be applied this much later.
IN_FLIGHT_NS = NS_PER_S // 2


def check_fault_effects(history: History, timeline: Timeline) -> Iterator[str]:
    """The lab really applied each fault that stops writes."""
    evidence = history.evidence
    for condition in timeline.conditions:
        begin_ns, end_ns = condition.get_inner_interval()
        kills_vms = condition.action == "crash" and condition.target == "host"
        closes_sockets = kills_vms and not condition.row.get("silent")
        if condition.target == "host":
            begin_ns += IN_FLIGHT_NS
        elif not condition.row.get("storage"):
            continue
        for host in condition.hosts:
            # The end of a storage cut delivers the pending write of a paused VM.
            allowed_count = condition.action == "pause" and timeline.was_storage_cut(
                host, begin_ns - IN_FLIGHT_NS, end_ns)
            for instance in history.instances_by_host[host]:
                if instance.count_writes(begin_ns + history.clock_skew_ns,
                                         end_ns - history.clock_skew_ns) > allowed_count:
                    yield (f"{instance} wrote during the {condition.action} at "
                           f"{evidence.format_time(condition.row['begin_ns'])}")
                if closes_sockets and instance.open_ns < condition.row["begin_ns"] and (
                        instance.close_ns > begin_ns + NS_PER_S and not history.clock_skew_ns):
                    yield f"{instance} has no close row by {evidence.format_time(begin_ns)}"


def check_discarded_writes(history: History, timeline: Timeline) -> Iterator[str]:
    """A storage cut never delivers the pending write of a VM that was killed during it."""
    evidence = history.evidence
    kills = [row for row in evidence.faults if row["action"] == "kill_vm"]
    cuts = [condition for condition in timeline.conditions if condition.row.get("storage")]
    for kill, cut in product(kills, cuts):
        begin_ns, end_ns = cut.get_inner_interval()
        if not begin_ns <= kill["begin_ns"] <= kill["applied_ns"] <= end_ns:
            continue
        for vm in kill.get("killed", kill["vms"]):
            for instance in evidence.instances[vm]:
                if (instance.host in cut.hosts and instance.open_ns < begin_ns
                        and instance.last_attempt_ns > kill["applied_ns"] + history.clock_skew_ns):
                    yield (f"{instance} wrote at {evidence.format_time(instance.last_attempt_ns)}, "
                           "after it was killed during a storage cut")
