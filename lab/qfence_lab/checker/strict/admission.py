"""With admission control, requests never end the headroom for the loss of a rack, and only those
that might are refused."""

from collections import Counter
from collections.abc import Iterator

from ...evidence import NS_PER_S, Evidence
from ...schema import Table
from ..capacity import RESOURCES, UNPLACED_STATES, Usage
from ..history import History, group_rows
from .timeline import SETTLE_NS, Timeline


def is_controlled_from_start(evidence: Evidence) -> bool:
    return bool(evidence.inventory.get("settings", {}).get("admission_control"))


def find_controlled_interval(evidence: Evidence) -> tuple[int, int]:
    """Returns the time from enabling admission control until its end or the first revocation."""
    rows = [row for row in evidence.faults if "admission_control" in row]
    begin_ns = next((operation["complete_ns"] for operation in evidence.operations for row in rows
                     if row["admission_control"] and operation["result"] == "ok"
                     and operation["event_index"] == row["event_index"]), evidence.end_ns)
    return 0 if is_controlled_from_start(evidence) else begin_ns, min([
        evidence.end_ns, *(row["begin_ns"] for row in rows if not row["admission_control"]),
        *(row["time_ns"] for row in evidence.host_events if row["event"] == "revoked")])


def check_rack_headroom(history: History, _: Timeline) -> Iterator[str]:
    """Applies only if all VMs have one size, so that the headroom is a number of VMs."""
    evidence = history.evidence
    sizes = {tuple(vm[resource] for resource in RESOURCES) for vm in evidence.vms.values()}
    if len(sizes) != 1:
        return
    size = dict(zip(RESOURCES, *sizes))
    slot_counts: Counter[str] = Counter()
    for host in evidence.hosts.values():
        slot_counts[host["rack"]] += min(host[resource] // size[resource] for resource in RESOURCES)
    max_vm_count = slot_counts.total() - max(slot_counts.values())
    begin_ns, end_ns = find_controlled_interval(evidence)
    states: dict[str, str] = {}
    has_headroom = False
    for revision, rows in group_rows(history.placements, lambda row: row.revision).items():
        states |= {row.vm: row.state for row in rows}
        if not begin_ns < rows[0].time_ns < end_ns:
            continue
        counts = Counter(states.values())
        # A stopping VM may be disabled or relocated.
        enabled_count = len(states) - counts["stopped"] - counts["stopping"]
        if has_headroom and enabled_count > max_vm_count:
            yield (f"revision={revision} leaves {enabled_count} VMs enabled, but only "
                   f"{max_vm_count} survive the loss of a rack")
            return
        has_headroom |= enabled_count + counts["stopping"] <= max_vm_count


def may_be_controlled(evidence: Evidence, request: Table) -> bool:
    """Whether admission control can have been enabled at some time during `request`."""
    disable_ns = max((operation["invoke_ns"] for operation in evidence.operations
                      for row in evidence.faults if row.get("admission_control") is False
                      and operation["event_index"] == row["event_index"]
                      and operation["result"] == "ok"
                      and operation["complete_ns"] < request["invoke_ns"]), default=0)
    return not disable_ns and is_controlled_from_start(evidence) or any(
        row.get("admission_control") and disable_ns < row["applied_ns"]
        and row["begin_ns"] < request["complete_ns"] for row in evidence.faults)


def must_have_headroom(history: History, timeline: Timeline, request: Table) -> bool:
    """Whether a first-fit packing survives each rack's loss, wherever the request's VM starts, and
    with every VM that moved or was requested at about that time."""
    evidence = history.evidence
    begin_ns, end_ns = request["invoke_ns"] - NS_PER_S, request["complete_ns"] + NS_PER_S
    healthy_hosts = {
        host for host in evidence.hosts if timeline.is_healthy(host, begin_ns - SETTLE_NS, end_ns)
        and (lease := history.find_lease(host, begin_ns)) and lease.deadline_ns > end_ns}
    rows = {row.vm: row for row in history.placements if row.time_ns < begin_ns}
    moving_vms = {row.vm for row in history.placements if begin_ns <= row.time_ns <= end_ns}
    moving_vms |= {row.vm for row in rows.values() if row.state not in ("running", "stopped")}
    moving_vms |= {other["vm"] for other in history.requests
                   if other["result"] != "refused" and other["invoke_ns"] < end_ns
                   and (other["result"] == "unknown" or other["complete_ns"] > begin_ns)}
    residents = [row for row in rows.values() if row.state not in UNPLACED_STATES]
    for rack in {host["rack"] for host in evidence.hosts.values()}:
        survivors = sorted(host for host in healthy_hosts if evidence.hosts[host]["rack"] != rack)
        usage = Usage(evidence)
        for host, vm in [*((row.host, row.vm) for row in residents),
                         *((host, request["vm"]) for host in survivors)]:
            usage.add_vm(host, vm, 1)
        lost_vms = {row.vm for row in residents if row.host not in survivors}
        for vm in sorted({request["vm"], *moving_vms, *lost_vms}, reverse=True,
                         key=lambda vm: [*(evidence.vms[vm][key] for key in RESOURCES), vm]):
            destination = next((host for host in survivors if usage.has_capacity(host, vm)), None)
            if not destination:
                return False
            usage.add_vm(destination, vm, 1)
    return True


def is_refusal_explained(history: History, timeline: Timeline, request: Table) -> bool:
    """The packing ignores placement rules, so with rules it refutes no refusal."""
    evidence = history.evidence
    return (request["op"] == "enable" and request["error"] == "no_capacity"
            and may_be_controlled(evidence, request)
            and bool(evidence.inventory.get("rules")
                     or not must_have_headroom(history, timeline, request)))
