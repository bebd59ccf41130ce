"""P3: VMs run again within two minutes or stay queued by priority; no host is overcommitted."""

from collections.abc import Iterator

from ..evidence import NS_PER_MS, NS_PER_S
from ..schema import Table
from .capacity import UNPLACED_STATES, check_placements, check_running_capacity
from .connectivity import get_fault_interval
from .history import History
from .outages import find_outages

RECOVERY_LIMIT_NS = 120 * NS_PER_S


def check_recovery(history: History) -> Iterator[str]:
    evidence = history.evidence
    yield from check_running_capacity(evidence)
    yield from check_placements(history)
    for outage in find_outages(history):
        end_ns = outage.new.write_times_ns[0] if outage.new else evidence.end_ns
        if _is_overdue(history, outage.old.disk, outage.fault_ns, end_ns):
            yield (f"{outage.old.disk} did not run within 120 s of the failure of "
                   f"{outage.old.host} at {evidence.format_time(outage.fault_ns)}")
    for vm in evidence.final_vms.values():
        yield from _check_final_state(history, vm)


def _check_final_state(history: History, vm: Table) -> Iterator[str]:
    evidence, name = history.evidence, vm["name"]
    if vm["state"] == "queued" and not vm.get("reason"):
        yield f"{name} is queued without a reason"
    if vm["enabled"] and name in evidence.vms:
        idle_ms = evidence.vms[name]["boot_ms"] + evidence.vms[name]["write_interval_ms"]
        last_ns = max((instance.last_activity_ns for instance in evidence.instances.get(name, [])),
                      default=evidence.start_ns)
        if _is_overdue(history, name, last_ns + idle_ms * NS_PER_MS, evidence.end_ns):
            yield (f"{name} is enabled and {vm['state']}, but has not written since "
                   f"{evidence.format_time(last_ns)}")


def _is_overdue(history: History, vm_name: str, first_ns: int, last_ns: int) -> bool:
    """Whether the range has 120 consecutive seconds in which the VM could have been started."""
    is_ha_enabled = history.evidence.vms.get(vm_name, {}).get("ha", True)
    if last_ns - first_ns <= RECOVERY_LIMIT_NS or not is_ha_enabled:
        return False
    for start_ns, end_ns in sorted(_list_exemptions(history, vm_name)):
        if min(start_ns, last_ns) - first_ns > RECOVERY_LIMIT_NS:
            return True
        first_ns = max(first_ns, end_ns)
    return last_ns - first_ns > RECOVERY_LIMIT_NS


def _list_exemptions(history: History, vm_name: str) -> Iterator[tuple[int, int]]:
    """Yields the ranges without quorum, storage, arming, capacity or the operator's consent."""
    evidence = history.evidence
    intervals = [*history.connectivity.quorum_losses, *history.storage_faults]
    # No lease can be acquired across a round trip that takes most of its length.
    intervals += [get_fault_interval(evidence, fault) for fault in evidence.get_faults("degrade")
                  if 2 * len(fault["hosts"]) >= len(evidence.hosts)
                  and 4 * fault.get("delay_ms", 0) * NS_PER_MS > history.longest_lease_ns]
    yield from ((interval.begin_ns, interval.end_ns) for interval in intervals)
    for fault in evidence.get_faults("disarm"):
        yield fault["begin_ns"], min((row["begin_ns"] for row in evidence.get_faults("arm")
                                      if row["begin_ns"] > fault["begin_ns"]),
                                     default=evidence.end_ns)
    has_dependency = any(rule.get("kind") == "start_after" and vm_name in rule["vms"]
                         for rule in evidence.inventory.get("rules", []))
    rows = history.placements_by_vm[vm_name]
    for row, end_ns in zip(rows, [*(row.time_ns for row in rows[1:]), evidence.end_ns]):
        # check_placements verifies that a queued VM fits nowhere.
        if row.state in UNPLACED_STATES or row.state == "waiting" and has_dependency:
            yield row.time_ns, end_ns
