"""P3's priority order at the end of a run, also after congestion and storage faults."""

from collections.abc import Iterator
from functools import cache
from itertools import pairwise

from ...evidence import PlacementRow
from ..capacity import RESOURCES
from ..history import History, group_rows
from .liveness import list_healthy_hosts, list_settled_vms
from .timeline import Timeline


def find_admission(history: History, vm: str) -> PlacementRow:
    """Returns the last row in which the planner took `vm` from the queue."""
    rows = history.placements_by_vm[vm]
    return [rows[0], *(new for old, new in pairwise(rows) if old.state == "queued")][-1]


def find_demand_time_ns(history: History, vm: str) -> int:
    """Returns the time by which the cluster must have known that `vm` needs capacity."""
    # It needs up to half a lease to notice a failure.
    return max([0, *(instance.last_attempt_ns + history.longest_lease_ns // 2
                     for instance in history.evidence.instances[vm]),
                *(new.time_ns for old, new in pairwise(history.placements_by_vm[vm])
                  if old.state == "stopped")])


def check_queue(history: History, timeline: Timeline) -> Iterator[str]:
    """A queued VM fits nowhere, and no plan gave capacity that it fitted to lower priorities."""
    evidence = history.evidence

    @cache
    def get_residents(revision: int) -> dict[str, list[str]]:
        rows = history.get_placements_at(revision)
        return group_rows(rows, lambda vm: rows[vm].host)

    def has_capacity(host: str, vms: set[str]) -> bool:
        return all(sum(evidence.vms[vm][resource] for vm in vms) <= evidence.hosts[host][resource]
                   for resource in RESOURCES)

    queue = [vm["name"] for vm in list_settled_vms(history, timeline) if vm["state"] == "queued"]
    if not queue or not evidence.final:
        return
    for host in list_healthy_hosts(history, timeline):
        residents = set(get_residents(evidence.final["revision"])[host])
        admissions = [find_admission(history, vm) for vm in residents]
        for vm in queue:
            if has_capacity(host, residents | {vm}):
                yield f"{vm} is queued although it fits on {host}"
                continue
            demand_ns, priority = find_demand_time_ns(history, vm), evidence.vms[vm]["priority"]
            later_rows = (row for row in admissions if row.host == host and row.time_ns > demand_ns
                          and evidence.vms[row.vm]["priority"] < priority)
            for revision, rows in group_rows(later_rows, lambda row: row.revision).items():
                if all(has_capacity(host, {vm, *vms} - {row.vm for row in rows})
                       for vms in (residents, get_residents(revision)[host])):
                    yield (f"{vm} is queued because revision={revision} gave its capacity on "
                           f"{host} to lower priorities")
