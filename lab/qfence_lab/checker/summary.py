"""Runs every check and computes the content of summary.json."""

from collections import Counter

from ..evidence import NS_PER_MS, NS_PER_S, Evidence
from ..percentiles import compute_percentiles
from ..schema import Table
from .cascade import check_cascade
from .durability import check_durability
from .history import History
from .minority import check_minority
from .outages import Outage, find_outages
from .reads import check_read_contents, check_read_order, check_reads_after_margin
from .recovery import check_recovery
from .self_fencing import check_self_fencing
from .single_writer import check_single_writer
from .strict import STRICT_CHECKS
from .strict.timeline import Timeline

MAX_LISTED_VIOLATIONS = 20
PROMISES = {
    "P1": ("one writer for each disk, with increasing epochs", [check_single_writer]),
    "P2": ("writes stop before the deadline, restarts come after it", [check_self_fencing]),
    "P3": ("recovery within 2 minutes, by priority, without overcommit", [check_recovery]),
    "P4": ("acknowledged requests survive, and reads are linearizable",
           [check_durability, check_read_order, check_read_contents, check_reads_after_margin]),
    "P5": ("a minority refuses all changes", [check_minority]),
    "no-cascade": ("no crash, reset or fence without a fault that explains it", [check_cascade]),
}
STRICT_PROMISES = {
    "liveness": "fences, thaws and answers come in time, and the cluster converges",
    "elections": "a leader that reaches a majority keeps its term",
    "admission": "with admission control, no request ends the headroom",
    "lease-log": "a crash loses no row of leases.csv",
    "format": "the evidence is complete and consistent, and the faults took effect",
}


def compute_summary(history: History, is_strict: bool = False) -> Table:
    evidence = history.evidence
    results = {name: (description, [violation for check in checks for violation in check(history)])
               for name, (description, checks) in PROMISES.items()}
    timeline = Timeline(history) if is_strict else None
    if timeline:
        results |= {name: (description, []) for name, description in STRICT_PROMISES.items()}
        for name, checks in STRICT_CHECKS.items():
            results[name][1].extend(
                violation for check in checks for violation in check(history, timeline))
    promises = {name: {"verdict": "violated" if violations else "held",
                       "description": description, "violation_count": len(violations),
                       "violations": violations[:MAX_LISTED_VIOLATIONS]}
                for name, (description, violations) in results.items()}
    fenced_hosts = {row["host"] for row in evidence.get_host_events("fenced")}
    instances = list(evidence.writer_log.iterate_instances())
    return {
        "version": 1,
        "all_held": not any(promise["violation_count"] for promise in promises.values()),
        "promises": promises,
        **({"is_settled": timeline.is_settled()} if timeline else {}),
        **_summarize_outages(history),
        "fence_count": len(evidence.get_host_events("fenced")),
        "fenced_hosts": [name for name in evidence.hosts if name in fenced_hosts],
        "final_states": dict(Counter(vm["state"] for vm in evidence.final_vms.values())),
        "writes": {"accepted": sum(len(instance.write_times_ns) for instance in instances),
                   "rejected": sum(len(instance.rejected_times_ns) for instance in instances),
                   "rejected_opens": evidence.writer_log.rejected_open_count},
        "requests": _summarize_requests(evidence),
        "unexpected_exits": [f"{row['host']}: {row['reason']}" for row in evidence.host_events
                             if row["event"] == "unexpected_exit"],
        "daemons": evidence.resources,
    }


def _summarize_outages(history: History) -> Table:
    evidence = history.evidence
    outages = find_outages(history)
    downtimes_ms = [(outage, outage.downtime_ns / NS_PER_MS)
                    for outage in outages if outage.downtime_ns is not None]
    return {
        "recovered_vm_count": len(downtimes_ms),
        "unrecovered_vm_count": len(outages) - len(downtimes_ms),
        "unrecovered_vms": sorted(outage.old.disk for outage in outages if not outage.new),
        "downtime_ms": compute_percentiles(downtime_ms for _, downtime_ms in downtimes_ms),
        "overhead_ms": compute_percentiles(
            downtime_ms - _get_applied_lease_ms(history, outage)
            - evidence.vms.get(outage.old.disk, {}).get("boot_ms", 0)
            for outage, downtime_ms in downtimes_ms),
    }


def _get_applied_lease_ms(history: History, outage: Outage) -> float:
    short_lease = history.short_lease
    # A renewal can be sent while the lab applies the fault.
    if short_lease and outage.deadline_ns - outage.fault_ns < short_lease.length_ns + NS_PER_S:
        return short_lease.length_ns / NS_PER_MS
    return float(history.evidence.inventory["lease_ms"])


def _summarize_requests(evidence: Evidence) -> Table:
    counts = Counter(request["result"] for request in evidence.requests)
    return {
        **{result: counts[result] for result in ("ok", "refused", "unknown")},
        "latency_ms": compute_percentiles(
            (request["complete_ns"] - request["invoke_ns"]) / NS_PER_MS
            for request in evidence.requests if request["result"] == "ok"),
    }
