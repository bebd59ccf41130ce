"""P3's time limit, and the state at the end of a run."""

import math
from itertools import pairwise

from .evidence import MILLISECOND_NS, SECOND_NS
from .timeline import SETTLE_NS

RECOVERY_LIMIT_NS = 120 * SECOND_NS
PLANNING_NS = SECOND_NS  # A shorter time in the queue is no sign of a shortage.
FENCE_DELAY_NS = 3 * SECOND_NS  # The margin, and the longest stall that a collector cannot detect.
RESUME_DELAY_NS = 2 * SECOND_NS  # From a thaw to the time at which a VM's next write is due.
WRITE_DELAY_NS = 3 * SECOND_NS  # Permitted in addition to a VM's write_interval_ms.


def list_outages(evidence):
    """Yields (vm, begin_ns, end_ns) for each time without a writer, unless stopped or queued."""
    for vm in evidence.vms:
        excused = [(instance.write_times_ns[0], instance.write_times_ns[-1])
                   for instance in evidence.instances_by_vm[vm] if instance.write_times_ns]
        excused += [(row.time_ns, next_row.time_ns if next_row else evidence.end_ns)
                    for row, next_row in pairwise([*evidence.placements_by_vm[vm], None])
                    if row.state == "stopped" or (row.state == "queued" and (
                        not next_row or next_row.time_ns - row.time_ns > PLANNING_NS))]
        covered_ns = evidence.start_ns
        for begin_ns, end_ns in sorted([*excused, (evidence.end_ns, evidence.end_ns)]):
            if begin_ns > covered_ns:
                yield vm, covered_ns, begin_ns
            covered_ns = max(covered_ns, end_ns)


def check_recovery_time(evidence, timeline):
    for vm, begin_ns, end_ns in list_outages(evidence):
        if any(timeline.must_reach_majority(evidence.hosts, time_ns, time_ns + RECOVERY_LIMIT_NS)
               for time_ns in range(begin_ns, end_ns - RECOVERY_LIMIT_NS, SECOND_NS)):
            yield (f"{vm} did not write from {evidence.format_time(begin_ns)} to "
                   f"{evidence.format_time(end_ns)}")


def check_fence_delay(evidence, timeline):
    """With a quorum, an expired lease is fenced within the lease that a restarted voter assumes."""
    for host, leases in evidence.leases_by_host.items():
        for deadline_ns in {lease.incarnation: lease.deadline_ns for lease in leases}.values():
            limit_ns = SETTLE_NS + max(deadline_ns + evidence.lease_ns,
                                       timeline.get_grace_end_ns(deadline_ns))
            if limit_ns < evidence.end_ns and timeline.must_reach_majority(
                    evidence.hosts, deadline_ns, limit_ns) and not any(
                    row["event"] == "fenced" and deadline_ns < row["time_ns"] < limit_ns
                    for row in evidence.events_by_host[host]):
                yield (f"{host} was not fenced between its deadline at "
                       f"{evidence.format_time(deadline_ns)} and {evidence.format_time(limit_ns)}")


def check_undisturbed_fences(evidence, timeline):
    """If the leader and a majority stay connected, a crashed host is fenced after one lease."""
    for crash in timeline.conditions:
        if crash.action != "crash" or crash.target != "host":
            continue
        host, begin_ns = crash.hosts[0], crash.row["applied_ns"]
        lease = evidence.find_lease(host, begin_ns)
        limit_ns = FENCE_DELAY_NS + max(begin_ns + evidence.lease_ns,
                                        timeline.get_grace_end_ns(begin_ns))
        limit_ns += 8 * timeline.get_max_delay_ns(begin_ns, limit_ns)
        leader = evidence.find_leader(begin_ns)
        stable_voters = [voter for voter in evidence.voters
                         if timeline.must_reach_majority([voter], begin_ns, limit_ns)]
        if (lease and limit_ns < evidence.end_ns and leader in stable_voters
                and 2 * len(stable_voters) > len(evidence.voters) and not any(
                    row["event"] == "fenced" and row["incarnation"] == lease.incarnation
                    and row["time_ns"] < limit_ns for row in evidence.events_by_host[host])):
            yield (f"{host} crashed at {evidence.format_time(begin_ns)}, but the leader {leader} "
                   f"had not fenced it by {evidence.format_time(limit_ns)}")


def check_thawed_vms(evidence, timeline):
    """After a thaw, each VM of an undisturbed host writes again as the same instance."""
    for thaw in (row for row in evidence.host_events if row["event"] == "thawed"):
        host, thaw_ns = thaw["host"], thaw["time_ns"]
        for instance in evidence.instances_by_host[host]:
            spec = evidence.vms[instance.vm]
            limit_ns = thaw_ns + RESUME_DELAY_NS + MILLISECOND_NS * (
                spec["boot_ms"] + spec["write_interval_ms"])
            if (instance.open_ns < thaw_ns and limit_ns < min(instance.close_ns, evidence.end_ns)
                    and not timeline.select_conditions(host, thaw_ns, limit_ns)
                    and timeline.must_reach_majority([host], thaw_ns, limit_ns)
                    and not evidence.find_stop_order(instance)
                    and not instance.count_writes(thaw_ns - evidence.tolerance_ns, limit_ns)):
                yield f"{instance} did not write after the thaw at {evidence.format_time(thaw_ns)}"


def check_freeze_ends(evidence, timeline):
    """A frozen host that reaches a majority again is promptly thawed, or learns of its end."""
    for host, rows in evidence.events_by_host.items():
        rows = [row for row in rows if row["event"] in ("frozen", "thawed", "lease_lost", "reset")]
        for row, next_row in pairwise([*rows, {"time_ns": evidence.end_ns}]):
            if row["event"] != "frozen":
                continue
            crash_ns = min((condition.row["begin_ns"] for condition in timeline.select_conditions(
                host, row["time_ns"], next_row["time_ns"])
                if condition.action == "crash" and condition.target != "daemon"), default=math.inf)
            for time_ns in range(row["time_ns"], min(next_row["time_ns"], crash_ns) - SETTLE_NS,
                                 SECOND_NS):
                interval = time_ns, time_ns + SETTLE_NS
                if (timeline.must_reach_majority([host], *interval)
                        and not timeline.select_conditions(host, *interval)
                        and not timeline.is_delayed(host, *interval)):
                    yield (f"{host} reached a majority from {evidence.format_time(time_ns)}, but "
                           f"was still frozen at {evidence.format_time(interval[1])}")
                    break


def check_destinations(evidence, timeline):
    """No VM is assigned to a host that has been down or cut off for half a lease."""
    for row in evidence.placements:
        if row.state != "starting":
            continue
        decision_ns = evidence.get_earliest_append_ns(row.revision)  # The commit may be slow.
        if not timeline.may_reach_majority(
                [row.host], decision_ns - evidence.lease_ns // 2, row.time_ns):
            yield (f"{row.vm} was assigned to the silent host {row.host} at "
                   f"{evidence.format_time(row.time_ns)}")


def list_healthy_hosts(evidence, timeline):
    interval = evidence.end_ns - SETTLE_NS, evidence.end_ns
    return [host for host in evidence.hosts if timeline.must_reach_majority([host], *interval)
            and not any(condition.target or condition.row.get("storage")
                        for condition in timeline.select_conditions(host, *interval))]


def list_settled_vms(evidence, timeline):
    """Returns the final rows of the VMs that nothing disturbed at the end of the run."""
    begin_ns = evidence.end_ns - SETTLE_NS
    disturbed = {row["vm"] for row in evidence.requests if row["complete_ns"] > begin_ns}
    disturbed |= {vm for row in evidence.faults
                  if row["action"] == "kill_vm" and row["begin_ns"] > begin_ns for vm in row["vms"]}
    return [vm for name, vm in evidence.final_vms.items()
            if name not in disturbed] if timeline.is_settled() else []


def check_final_states(evidence, timeline):
    for vm in list_settled_vms(evidence, timeline):
        if vm["state"] not in (("running", "queued") if vm["enabled"] else ("stopped",)):
            yield f"{vm['name']} ends with enabled={vm['enabled']} in state {vm['state']}"
            continue
        spec = evidence.vms[vm["name"]]
        begin_ns = evidence.end_ns - WRITE_DELAY_NS - spec["write_interval_ms"] * MILLISECOND_NS
        writers = [(instance.host, instance.epoch)
                   for instance in evidence.instances_by_vm[vm["name"]]
                   if instance.close_ns > evidence.end_ns - WRITE_DELAY_NS and (
                       instance.count_writes(begin_ns, evidence.end_ns)
                       or instance.open_ns + spec["boot_ms"] * MILLISECOND_NS > begin_ns)]
        expected = [(vm["host"], vm["epoch"])] if vm["state"] == "running" else []
        if writers != expected:
            yield f"{vm['name']} ends {vm['state']} with the writers {writers}, expected {expected}"


def check_final_hosts(evidence, timeline):
    if timeline.is_settled() and evidence.find_leader(evidence.end_ns) == "witness":
        yield "the witness stays leader"
    for host in list_healthy_hosts(evidence, timeline) if timeline.is_settled() else []:
        lease = evidence.find_lease(host, evidence.end_ns)
        if not lease or lease.deadline_ns < evidence.end_ns:
            yield f"{host} is healthy at end_ns but holds no lease"
