"""P3's capacity limits and priority order."""

from collections import Counter, defaultdict
from functools import cache
from itertools import pairwise

from .evidence import group_rows
from .recovery import list_healthy_hosts, list_settled_vms

RESOURCES = ("memory_mib", "vcpus")
OCCUPYING_STATES = ("waiting", "starting", "running", "stopping")


def check_usage(evidence, changes):
    """`changes` are (position, host, vm, +1 or -1) in order."""
    usage = defaultdict(Counter)
    for position, host, vm, sign in changes:
        for resource in RESOURCES:
            usage[host][resource] += sign * evidence.vms[vm][resource]
            if sign > 0 and usage[host][resource] > evidence.hosts[host][resource]:
                yield (f"{vm} overcommits {host} at {position}: {resource}="
                       f"{usage[host][resource]} exceeds {evidence.hosts[host][resource]}")


def check_instance_capacity(evidence, _):
    changes = []
    for instance in evidence.instances:
        # A real power loss closes no connection, so there the last write ends an instance.
        end_ns = instance.last_attempt_ns + 1 if evidence.tolerance_ns else instance.close_ns
        changes += [(instance.open_ns, 1, instance.host, instance.vm),
                    (end_ns, -1, instance.host, instance.vm)]
    yield from check_usage(evidence, ((evidence.format_time(time_ns), host, vm, sign)
                                      for time_ns, sign, host, vm in sorted(changes)))


def check_assigned_capacity(evidence, _):
    changes = []
    for vm, rows in evidence.placements_by_vm.items():
        for row, next_row in pairwise([*rows, None]):
            if row.state in OCCUPYING_STATES:
                changes.append((row.revision, 1, row.host, vm))
                changes += [(next_row.revision, -1, row.host, vm)] if next_row else []
    yield from check_usage(evidence, ((f"revision={revision}", host, vm, sign)
                                      for revision, sign, host, vm in sorted(changes)))


def find_admission(evidence, vm):
    """Returns the last row in which the planner took `vm` from the queue."""
    rows = evidence.placements_by_vm[vm]
    return [rows[0], *(new for old, new in pairwise(rows) if old.state == "queued")][-1]


def find_demand_time_ns(evidence, vm):
    """Returns the time by which the cluster must have known that `vm` needs capacity."""
    # It needs up to half a lease to notice a failure.
    return max([0, *(instance.last_attempt_ns + evidence.lease_ns // 2
                     for instance in evidence.instances_by_vm[vm]),
                *(new.time_ns for old, new in pairwise(evidence.placements_by_vm[vm])
                  if old.state == "stopped")])


def check_queue(evidence, timeline):
    """A queued VM fits nowhere, and no plan gave capacity that it fitted to lower priorities."""
    for vm in evidence.final_vms.values():
        if vm["state"] == "queued" and not vm["reason"]:
            yield f"{vm['name']} is queued without a reason"

    @cache
    def get_residents(revision):
        hosts = {row.vm: row.host for row in evidence.placements if row.revision <= revision}
        return group_rows(hosts, hosts.get)

    def has_capacity(host, vms):
        return all(sum(evidence.vms[vm][resource] for vm in vms) <= evidence.hosts[host][resource]
                   for resource in RESOURCES)

    queue = [vm["name"] for vm in list_settled_vms(evidence, timeline) if vm["state"] == "queued"]
    for host in list_healthy_hosts(evidence, timeline) if queue else []:
        residents = set(get_residents(evidence.final["revision"])[host])
        admissions = [find_admission(evidence, vm) for vm in residents]
        for vm in queue:
            if has_capacity(host, residents | {vm}):
                yield f"{vm} is queued although it fits on {host}"
                continue
            demand_ns, priority = find_demand_time_ns(evidence, vm), evidence.vms[vm]["priority"]
            later_rows = (row for row in admissions if row.host == host and row.time_ns > demand_ns
                          and evidence.vms[row.vm]["priority"] < priority)
            for revision, rows in group_rows(later_rows, lambda row: row.revision).items():
                if all(has_capacity(host, {vm, *vms} - {row.vm for row in rows})
                       for vms in (residents, get_residents(revision)[host])):
                    yield (f"{vm} is queued because revision={revision} gave its capacity on "
                           f"{host} to lower priorities")
