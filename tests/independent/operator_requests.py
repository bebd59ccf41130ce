"""P4 and P5: the client's history against the committed changes and the faults."""

from itertools import pairwise

from .evidence import SECOND_NS, group_rows

# After this time in a minority a host knows it, and then it refuses within the same time.
MINORITY_DETECTION_NS = 3 * SECOND_NS
LOGGING_DELAY_NS = SECOND_NS  # From a majority's acknowledgement to the leader's log row.
# Without a change of the faults for this long, a majority has a leader and routes to it.
AVAILABILITY_NS = 5 * SECOND_NS


def describe_request(evidence, request):
    return (f"{request['op']} of {request['vm']} via {request['via']} at "
            f"{evidence.format_time(request['invoke_ns'])} (result={request['result']} "
            f"revision={request['revision']})")


def check_revision_order(evidence, _):
    for earlier, later in pairwise(evidence.acknowledged):
        if earlier["revision"] == later["revision"]:
            yield f"two requests were acknowledged with revision={later['revision']}"
    latest_invoke_ns = 0
    for request in evidence.acknowledged:
        if request["complete_ns"] < latest_invoke_ns:
            yield (f"{describe_request(evidence, request)} completed before a request with a "
                   "lower revision was sent")
        latest_invoke_ns = max(latest_invoke_ns, request["invoke_ns"])
        if (evidence.final and request["complete_ns"] < evidence.final["time_ns"]
                and request["revision"] > evidence.final["revision"]):
            yield f"the final read is older than {describe_request(evidence, request)}"


def check_single_history(evidence, _):
    """A log that lost committed entries reuses their revisions or epochs."""
    requests = {request["revision"]: request for request in evidence.acknowledged}
    for row in evidence.placements:
        if row.revision in requests and requests[row.revision]["vm"] != row.vm:
            yield f"{row} has the revision of {describe_request(evidence, requests[row.revision])}"
    for rows in evidence.placements_by_vm.values():
        for old, new in pairwise(row for row in rows if row.state == "starting"):
            if new.epoch < old.epoch or (new.epoch == old.epoch and new.host != old.host):
                yield f"{new} follows {old} without a higher epoch"


def list_enabled_observations(evidence, vm):
    """Yields (revision, time_ns, is_enabled, source) for each sign of the VM's enabled flag."""
    for row in evidence.placements_by_vm[vm]:
        if row.state in ("starting", "queued", "stopped"):
            yield row.revision, row.time_ns, row.state != "stopped", f"state {row.state}"
    for request in evidence.requests_by_vm[vm]:
        if request["op"] == "relocate" and request["result"] == "ok":
            yield request["revision"], request["complete_ns"], True, "an acknowledged relocate"
    for read in evidence.reads_by_vm[vm]:
        yield read["revision"], read["complete_ns"], read["vm"]["enabled"], "a read"
    if vm in evidence.final_vms:
        yield (evidence.final["revision"], evidence.end_ns, evidence.final_vms[vm]["enabled"],
               "final.json")


def check_enabled_flags(evidence, _):
    """The flag follows the acknowledged requests. An unknown request may change it once."""
    for vm in evidence.vms:
        requests = group_rows(evidence.requests_by_vm[vm], lambda row: (row["op"], row["result"]))
        changes = [(request["revision"], 0, op == "enable", "")
                   for op in ("enable", "disable") for request in requests[op, "ok"]]
        expected = True
        for revision, time_ns, is_enabled, source in sorted(
                [*changes, *list_enabled_observations(evidence, vm)]):
            if source and is_enabled != expected:
                unknown = requests["enable" if is_enabled else "disable", "unknown"]
                if unknown and unknown[0]["invoke_ns"] < time_ns + evidence.tolerance_ns:
                    del unknown[0]
                else:
                    yield f"{vm}: {source} at revision={revision} contradicts enabled={expected}"
            expected = is_enabled


def check_relocations(evidence, timeline):
    """Unless a request or a fault intervenes, the next start is on the requested host."""
    for request in evidence.acknowledged:
        if request["op"] != "relocate":
            continue
        revision, rows = request["revision"], evidence.placements_by_vm[request["vm"]]
        source = next((row for row in reversed(rows) if row.revision < revision), None)
        start = next((row for row in rows if row.revision >= revision
                      and row.state in ("starting", "queued")), None)
        end_ns = start.time_ns if start else evidence.end_ns
        if any(other["op"] != "enable" and other["invoke_ns"] < end_ns + evidence.tolerance_ns
               and (other["result"] == "unknown" or (other["revision"] or 0) > revision)
               for other in evidence.requests_by_vm[request["vm"]]):
            continue
        if not start:
            if timeline.is_settled() and end_ns - request["complete_ns"] > 2 * AVAILABILITY_NS:
                yield f"{describe_request(evidence, request)} had no effect"
        elif start.state == "starting" and (
                start.host != request["to"] if request["to"] else
                source and source.state == "running" and start.host == source.host):
            interval = request["invoke_ns"] - evidence.lease_ns, end_ns
            if all(timeline.must_reach_majority([host], *interval)
                   and not timeline.select_conditions(host, *interval)
                   for host in ([request["to"]] if request["to"] else evidence.hosts)):
                yield f"{describe_request(evidence, request)} started the VM on {start.host}"


def check_minority_requests(evidence, timeline):
    for request in evidence.requests:
        via, invoke_ns, complete_ns = request["via"], request["invoke_ns"], request["complete_ns"]
        interval = invoke_ns - MINORITY_DETECTION_NS, complete_ns
        if request["result"] == "ok":
            if not timeline.may_reach_majority([via], invoke_ns, complete_ns):
                yield f"a minority acknowledged {describe_request(evidence, request)}"
        elif ((request["result"] == "unknown" or complete_ns - invoke_ns > MINORITY_DETECTION_NS)
              and timeline.must_be_running(via, *interval)
              and not timeline.may_reach_majority([via], *interval)):
            yield f"a minority did not promptly refuse {describe_request(evidence, request)}"


def check_minority_progress(evidence, timeline):
    for lease in evidence.leases:
        send_ns = lease.deadline_ns - evidence.lease_ns
        if not timeline.may_reach_majority([lease.host], send_ns, lease.time_ns):
            yield f"{lease.host} renewed in a minority at {evidence.format_time(lease.time_ns)}"
    for revision, rows in group_rows(evidence.placements, lambda row: row.revision).items():
        time_ns = rows[0].time_ns
        if not timeline.may_reach_majority(evidence.voters, time_ns - LOGGING_DELAY_NS, time_ns):
            yield f"revision={revision} committed at {evidence.format_time(time_ns)} without quorum"


def check_majority_requests(evidence, timeline):
    """A stable majority acknowledges each enable and disable."""
    changes_ns = [time_ns for condition in timeline.conditions
                  for time_ns in condition.get_outer_interval()]
    has_admission_control = any(row.get("admission_control") for row in evidence.faults)
    for request in evidence.requests:
        if request["result"] == "ok" or request["op"] == "relocate" or (
                has_admission_control and request["op"] == "enable"
                and request["error"] == "no_capacity"):
            continue
        begin_ns, end_ns = request["invoke_ns"] - AVAILABILITY_NS, request["complete_ns"]
        if (end_ns < evidence.end_ns - 2 * SECOND_NS
                and not any(begin_ns <= time_ns <= end_ns for time_ns in changes_ns)
                and timeline.must_reach_majority([request["via"]], begin_ns, end_ns)
                and not timeline.get_max_delay_ns(begin_ns, end_ns)):
            yield f"a majority did not acknowledge {describe_request(evidence, request)}"
