"""The planner stops or migrates a healthy VM only for a VM that needs its capacity."""

from collections.abc import Iterator
from functools import cache

from ...evidence import PlacementRow
from ..capacity import Usage, is_placement_unconstrained
from ..history import History
from .timeline import SETTLE_NS, Timeline


class CapacityReclamation:
    def __init__(self, history: History, timeline: Timeline) -> None:
        self._history = history
        self._timeline = timeline
        self._evidence = history.evidence
        self._get_state = cache(history.get_placements_at)

    def explains_preemption(self, order: PlacementRow) -> bool:
        """Whether higher priorities need more of the host than the lower ones can free."""
        if not self._evidence.inventory.get("settings", {}).get("preemption"):
            return False
        priority = self._get_priority(order.vm)
        return self._is_capacity_needed(
            order, [row.vm for row in self._list_residents(order)
                    if self._get_priority(row.vm) >= priority or row.state == "starting"],
            [vm for vm in self._list_demands(order) if self._get_priority(vm) > priority])

    def explains_migration(self, order: PlacementRow) -> bool:
        return self._is_capacity_needed(order, [row.vm for row in self._list_residents(order)],
                                        list(self._list_demands(order)))

    def _get_priority(self, vm: str) -> int:
        return int(self._evidence.vms[vm]["priority"])

    def _is_capacity_needed(self, order: PlacementRow, residents: list[str],
                            demands: list[str]) -> bool:
        """Whether order.host goes to some of `demands`, which do not fit beside `residents` and
        the VMs that migrate to it."""
        arrivals = [vm for vm in demands if self._may_claim_host(vm, order)]
        migrations = [vm for vm in self._list_migrating_vms(order)
                      if self._may_claim_host(vm, order)]
        return bool(arrivals) and not Usage(self._evidence).has_capacity(
            order.host, *{*residents, *arrivals, *migrations}) and not self._has_spare_host(order)

    def _has_spare_host(self, order: PlacementRow) -> bool:
        """Whether one other host was healthy, and could hold every demand and moving VM."""
        history = self._history
        if not is_placement_unconstrained(history) or self._evidence.get_faults("kill_vm"):
            return False
        # The planner avoids a host that has just failed, or that it suspects.
        begin_ns = max(order.time_ns - 3 * history.longest_lease_ns, self._evidence.start_ns)
        rows = self._get_state(order.revision).values()
        unplaced = {*self._list_demands(order), *self._list_migrating_vms(order)}
        return any(
            host != order.host and history.find_final_lease(host, begin_ns) is not None
            and self._timeline.is_healthy(host, begin_ns, order.time_ns + SETTLE_NS)
            and Usage(self._evidence).has_capacity(
                host, *unplaced | {row.vm for row in rows if row.host == host})
            for host in self._evidence.hosts)

    def _list_residents(self, order: PlacementRow) -> list[PlacementRow]:
        """Returns the VMs that stay on order.host, and those that get the same order."""
        return [row for row in self._get_state(order.revision).values() if row.host == order.host
                and (row.state in ("waiting", "starting", "running")
                     or (row.state, row.revision) == (order.state, order.revision))]

    def _list_migrating_vms(self, order: PlacementRow) -> set[str]:
        """Those of other hosts. A migration can wait for the VMs that leave its destination."""
        later_rows = (row for row in self._history.placements
                      if order.revision < row.revision and row.time_ns < order.time_ns + SETTLE_NS)
        return {row.vm for row in (*self._get_state(order.revision).values(), *later_rows)
                if row.state == "migrating" and row.host != order.host}

    def _list_demands(self, order: PlacementRow) -> Iterator[str]:
        """Yields the VMs that lack a host at order.revision, or are about to."""
        failed_hosts = {host for host in self._evidence.hosts if not self._timeline.is_healthy(
            host, order.time_ns - self._history.longest_lease_ns, order.time_ns)}
        for row in self._get_state(order.revision).values():
            if row.vm != order.vm and (row.state in ("queued", "waiting", "stopping")
                                       or row.host in failed_hosts):
                yield row.vm

    def _may_claim_host(self, vm: str, order: PlacementRow) -> bool:
        """Whether `vm` next starts on order.host, or a fault, a request or the end of the run can
        have prevented that."""
        start = next((row for row in self._history.placements_by_vm[vm]
                      if row.revision >= order.revision and row.state == "starting"), None)
        if start and start.host == order.host:
            return True
        end_ns = min(order.time_ns + SETTLE_NS, start.time_ns if start else self._evidence.end_ns)
        return end_ns >= self._evidence.end_ns or any(
            order.time_ns < time_ns < end_ns for condition in self._timeline.conditions
            for time_ns in condition.get_outer_interval()) or any(
            request["op"] != "enable" and request["result"] != "refused"
            and request["invoke_ns"] < end_ns and order.time_ns < request["complete_ns"]
            for request in self._history.requests_by_vm[vm])
