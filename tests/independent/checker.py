"""Runs every check on one evidence directory."""

from collections import Counter
from dataclasses import dataclass

from . import (admission, capacity, conditions, elections, fencing, file_format, operator_requests,
               reads, recovery)
from .evidence import MILLISECOND_NS, Evidence
from .timeline import Timeline

# Each check takes the Evidence and the Timeline, and yields violations.
CHECKS = {
    "format": (file_format.check_names, file_format.check_fault_rows, file_format.check_lease_rows,
               file_format.check_host_events, file_format.check_placement_rows,
               file_format.check_close_rows, file_format.check_final_read,
               conditions.check_fault_effects, conditions.check_discarded_writes),
    "lease-log": (file_format.check_last_lease_rows,),
    "P1": (fencing.check_single_writer,),
    "P2": (fencing.check_writes_under_lease, fencing.check_starts_after_deadline,
           fencing.check_fences_after_margin),
    "P3": (capacity.check_instance_capacity, capacity.check_assigned_capacity,
           recovery.check_recovery_time, capacity.check_queue),
    "P4": (operator_requests.check_revision_order, operator_requests.check_single_history,
           operator_requests.check_enabled_flags, operator_requests.check_relocations),
    "P5": (operator_requests.check_minority_requests, operator_requests.check_minority_progress),
    "no-cascade": (fencing.check_fence_causes, fencing.check_freeze_causes,
                   fencing.check_stop_causes, fencing.check_exits),
    "liveness": (recovery.check_fence_delay, recovery.check_undisturbed_fences,
                 recovery.check_thawed_vms, recovery.check_freeze_ends,
                 recovery.check_destinations, recovery.check_final_states,
                 recovery.check_final_hosts, operator_requests.check_majority_requests),
    "reads": (reads.check_read_order, reads.check_read_contents, reads.check_reads_after_margin),
    "elections": (elections.check_election_causes,),
    "admission": (admission.check_rack_headroom,),
}
MAX_PRINTED_VIOLATIONS = 5


@dataclass
class Report:
    violations: dict  # For each violated category of CHECKS, its messages.
    counts: Counter
    longest_outage_ms: int
    is_settled: bool

    def __str__(self):
        lines = [" ".join(f"{name}={count}" for name, count in self.counts.items())
                 + f" longest_outage_ms={self.longest_outage_ms}"]
        if not self.is_settled:
            lines.append("  final states not checked: the run ends without a quorum, or too soon "
                         "after a fault")
        for category, messages in self.violations.items():
            lines.append(f"  {category}: {len(messages)} violations")
            lines += [f"    {message}" for message in messages[:MAX_PRINTED_VIOLATIONS]]
        return "\n".join(lines)


def count_records(evidence):
    return Counter(
        faults=sum(row["action"] in conditions.FAULT_ACTIONS for row in evidence.faults),
        replaced_disks=sum(len(row.get("started", row["hosts"])) for row in evidence.faults
                           if row.get("disk", "keep") != "keep"),
        fences=sum(row["event"] == "fenced" for row in evidence.host_events),
        freezes=sum(row["event"] == "frozen" for row in evidence.host_events),
        thaws=sum(row["event"] == "thawed" for row in evidence.host_events),
        instances=len(evidence.instances),
        writes=sum(len(instance.write_times_ns) for instance in evidence.instances),
        **Counter(request["result"] for request in evidence.requests))


def check_directory(directory, clock_tolerance_ms=0):
    violations = {category: [] for category in CHECKS}
    violations["format"] += file_format.check_files(directory)
    try:
        evidence = Evidence(directory, clock_tolerance_ms * MILLISECOND_NS)
        timeline = Timeline(evidence)
        for category, checks in CHECKS.items():
            for check in checks:
                violations[category] += check(evidence, timeline)
    except (LookupError, TypeError) as error:
        if violations["format"]:
            raise ValueError(violations["format"][0]) from error
        raise
    outage_ns = max((end_ns - begin_ns for _, begin_ns, end_ns in recovery.list_outages(evidence)),
                    default=0)
    return Report({category: messages for category, messages in violations.items() if messages},
                  count_records(evidence), outage_ns // MILLISECOND_NS, timeline.is_settled())
