"""P3's two minutes, without the exemptions of recovery.py for `kill_vm` and lost storage."""

from collections.abc import Iterator

from ...evidence import NS_PER_S
from ..history import History
from ..recovery import RECOVERY_LIMIT_NS
from .timeline import Timeline

PLANNING_NS = NS_PER_S  # A shorter time in the queue is no sign of a shortage.


def list_downtimes(history: History, vm: str) -> Iterator[tuple[int, int]]:
    """Yields each interval in which `vm` has no writer, and is neither stopped nor queued."""
    evidence, rows = history.evidence, history.placements_by_vm[vm]
    excused = [(instance.write_times_ns[0], instance.write_times_ns[-1])
               for instance in evidence.instances.get(vm, []) if instance.write_times_ns]
    for row, end_ns in zip(rows, [*(row.time_ns for row in rows[1:]), evidence.end_ns]):
        if row.state == "stopped" or row.state == "queued" and end_ns - row.time_ns > PLANNING_NS:
            excused.append((row.time_ns, end_ns))
    covered_ns = evidence.start_ns
    for begin_ns, end_ns in sorted([*excused, (evidence.end_ns, evidence.end_ns)]):
        if begin_ns > covered_ns:
            yield covered_ns, begin_ns
        covered_ns = max(covered_ns, end_ns)


def check_recovery_time(history: History, timeline: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for vm in evidence.vms:
        for begin_ns, end_ns in list_downtimes(history, vm):
            if any(timeline.must_reach_majority(evidence.hosts, start_ns,
                                                start_ns + RECOVERY_LIMIT_NS)
                   for start_ns in range(begin_ns, end_ns - RECOVERY_LIMIT_NS, NS_PER_S)):
                yield (f"{vm} had no writer from {evidence.format_time(begin_ns)} to "
                       f"{evidence.format_time(end_ns)}, despite a majority for 120 s")
