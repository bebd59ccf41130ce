"""P4 and P5: the client's history against the committed changes and the faults."""

from collections.abc import Iterator
from itertools import pairwise

from ...evidence import NS_PER_S
from ..durability import describe_request
from ..history import History, group_rows
from .admission import is_refusal_explained
from .timeline import Timeline

# After this time in a minority a host knows it, and then it refuses within the same time.
MINORITY_DETECTION_NS = 3 * NS_PER_S
LOGGING_DELAY_NS = NS_PER_S  # From a majority's acknowledgement to the leader's log row.
# Without a change of the faults for this long, a majority has a leader and routes to it.
AVAILABILITY_NS = 5 * NS_PER_S


def check_single_history(history: History, _: Timeline) -> Iterator[str]:
    """A log that lost committed entries reuses their revisions or epochs."""
    evidence = history.evidence
    requests = {request["revision"]: request for request in history.acknowledged}
    for row in history.placements:
        if row.revision in requests and requests[row.revision]["vm"] != row.vm:
            yield f"{row} has the revision of {describe_request(evidence, requests[row.revision])}"
    for rows in history.placements_by_vm.values():
        for old, new in pairwise(row for row in rows if row.state == "starting"):
            if new.epoch < old.epoch or (new.epoch == old.epoch and new.host != old.host):
                yield f"{new} follows {old} without a higher epoch"


def check_relocations(history: History, timeline: Timeline) -> Iterator[str]:
    """Unless a request or a fault intervenes, the next start is on the requested host."""
    evidence = history.evidence
    for request in history.acknowledged:
        if request["op"] != "relocate":
            continue
        revision, rows = request["revision"], history.placements_by_vm[request["vm"]]
        source = next((row for row in reversed(rows) if row.revision < revision), None)
        start = next((row for row in rows if row.revision >= revision
                      and row.state in ("starting", "queued")), None)
        end_ns = start.time_ns if start else evidence.end_ns
        if any(other["op"] != "enable" and other["invoke_ns"] < end_ns + history.clock_skew_ns
               and (other["result"] == "unknown" or (other["revision"] or 0) > revision)
               for other in history.requests_by_vm[request["vm"]]):
            continue
        if source and source.state == "queued" and not request["to"]:
            continue  # It keeps its position in the queue, which check_queue verifies.
        if not start:
            if timeline.is_settled() and end_ns - request["complete_ns"] > 2 * AVAILABILITY_NS:
                yield f"{describe_request(evidence, request)} had no effect"
        elif start.state == "starting" and (
                start.host != request["to"] if request["to"] else
                source and source.state == "running" and start.host == source.host):
            interval = request["invoke_ns"] - history.longest_lease_ns, end_ns
            if all(timeline.must_reach_majority([host], *interval)
                   and not timeline.select_conditions(host, *interval)
                   for host in ([request["to"]] if request["to"] else evidence.hosts)):
                yield f"{describe_request(evidence, request)} started the VM on {start.host}"


def check_minority_requests(history: History, timeline: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for request in history.requests:
        via, invoke_ns, complete_ns = request["via"], request["invoke_ns"], request["complete_ns"]
        interval = invoke_ns - MINORITY_DETECTION_NS, complete_ns
        if ((request["result"] == "unknown" or complete_ns - invoke_ns > MINORITY_DETECTION_NS)
                and timeline.must_be_running(via, *interval)
                and not timeline.may_reach_majority([via], *interval)):
            yield f"a minority did not promptly refuse {describe_request(evidence, request)}"


def check_minority_progress(history: History, timeline: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for revision, rows in group_rows(history.placements, lambda row: row.revision).items():
        time_ns = rows[0].time_ns
        if not timeline.may_reach_majority(evidence.voters, time_ns - LOGGING_DELAY_NS, time_ns):
            yield f"revision={revision} committed at {evidence.format_time(time_ns)} without quorum"


def check_majority_requests(history: History, timeline: Timeline) -> Iterator[str]:
    """A stable majority acknowledges each disable, and each enable that keeps the headroom."""
    evidence = history.evidence
    changes_ns = [time_ns for condition in timeline.conditions
                  for time_ns in condition.get_outer_interval()]
    for request in history.requests:
        if request["result"] == "ok" or request["op"] == "relocate":
            continue
        begin_ns, end_ns = request["invoke_ns"] - AVAILABILITY_NS, request["complete_ns"]
        if (end_ns < evidence.end_ns - 2 * NS_PER_S
                and not any(begin_ns <= time_ns <= end_ns for time_ns in changes_ns)
                and timeline.must_reach_majority([request["via"]], begin_ns, end_ns)
                and not timeline.get_max_delay_ns(begin_ns, end_ns)
                and not is_refusal_explained(history, timeline, request)):
            yield f"a majority did not acknowledge {describe_request(evidence, request)}"
