"""The parts of P3 that concern capacity: no overcommit, and a queue in priority order."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby

from ..evidence import NS_PER_S, Evidence, PlacementRow
from ..schema import Table
from .history import History

UNPLACED_STATES = ("queued", "stopped", "error", "removed")
RESOURCES = ("memory_mib", "vcpus")
# How long a VM may stay queued while a healthy host has capacity for it, in addition to one lease.
QUEUE_GRACE_NS = 10 * NS_PER_S
# After one of these, a VM may be queued for a reason that the evidence does not show.
_CONSTRAINING_ACTIONS = ("api", "rule", "drain", "shutdown", "remove_host", "set", "disarm",
                         "disk_fault", "degrade", "saturate", "disable_self_fencing", "sabotage")
_PLACED_STATES = ("waiting", "starting")
_CONSTRAINING_SETTINGS = {"max_starts_per_host", "max_starts_per_cluster"}


class Usage:
    """The resources in use on each host. Ignores VMs and hosts that are not in the inventory."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._used: Counter[tuple[str, str]] = Counter()

    def add_vm(self, host: str, vm_name: str, sign: int) -> None:
        for resource in RESOURCES:
            self._used[host, resource] += sign * self._get_vm(vm_name).get(resource, 0)

    def has_capacity(self, host: str, *vm_names: str) -> bool:
        capacity = self._evidence.hosts.get(host)
        return capacity is None or all(
            self._used[host, resource] + sum(self._get_vm(name).get(resource, 0)
                                             for name in vm_names) <= capacity[resource]
            for resource in RESOURCES)

    def describe_host(self, host: str) -> str:
        return ", ".join(f"{resource}={self._used[host, resource]} of "
                         f"{self._evidence.hosts[host][resource]}" for resource in RESOURCES)

    def _get_vm(self, vm_name: str) -> Table:
        return self._evidence.vms.get(vm_name, {})


def is_placement_unconstrained(history: History) -> bool:
    """Whether capacity and health alone decide if a host can take a VM."""
    evidence = history.evidence
    return not (evidence.inventory.get("rules") or evidence.inventory.get("interactive")
                or _CONSTRAINING_SETTINGS & set(evidence.inventory.get("settings", {}))
                or evidence.get_faults(*_CONSTRAINING_ACTIONS) or history.storage_faults)


def check_running_capacity(history: History) -> Iterator[str]:
    """An instance exists until its close row. Where that can be late, its last write counts."""
    evidence = history.evidence
    may_close_late = history.clock_skew_ns or evidence.get_faults("crash_storage", "hold_writes")
    changes = [(time_ns, is_end, instance.host, instance.disk)
               for instance in evidence.writer_log.iterate_instances()
               for time_ns, is_end in ((instance.open_ns, False), (
                   instance.last_attempt_ns if may_close_late else instance.close_ns, True))]
    usage = Usage(evidence)
    for time_ns, is_end, host, vm_name in sorted(changes):
        usage.add_vm(host, vm_name, -1 if is_end else 1)
        if not is_end and not usage.has_capacity(host):
            yield (f"{host} was overcommitted when {vm_name} started at "
                   f"{evidence.format_time(time_ns)}: {usage.describe_host(host)}")


def check_placements(history: History) -> Iterator[str]:
    replay = _PlacementReplay(history)
    for _, group in groupby(history.placements, key=lambda row: row.revision):
        yield from replay.apply_revision(list(group))
    yield from replay.check_idle_queue(history.evidence.end_ns)


class _PlacementReplay:
    def __init__(self, history: History) -> None:
        self._history = history
        self._evidence = evidence = history.evidence
        self._usage = Usage(evidence)
        self._current: dict[str, PlacementRow] = {}
        self._queued_since_ns: dict[str, int] = {}
        self._moving: set[str] = set()  # Each may reserve capacity on a host that no row names.
        self._last_release_ns: Counter[str] = Counter()
        self._next_queue_check_ns = 0
        # A VM that crashed is queued during its back-off, whatever the capacity.
        self._crashed = {name for row in evidence.get_faults("kill_vm")
                         for name in row.get("killed", row["vms"])}
        self._is_unconstrained = is_placement_unconstrained(history)

    def apply_revision(self, rows: list[PlacementRow]) -> Iterator[str]:
        time_ns = rows[0].time_ns
        if time_ns >= self._next_queue_check_ns:
            self._next_queue_check_ns = time_ns + NS_PER_S
            yield from self.check_idle_queue(min(time_ns, self._evidence.end_ns))
        dequeued = [row for row in rows if self._apply_row(row)]
        for host in {row.host for row in rows if row.state not in UNPLACED_STATES}:
            if not self._usage.has_capacity(host):
                yield (f"revision {rows[0].revision} overcommitted {host}: "
                       f"{self._usage.describe_host(host)}")
        if self._is_unconstrained and dequeued:
            candidates = self._list_queued_classes(time_ns)
            for row in dequeued:
                yield from self._check_priority(row, candidates)

    def check_idle_queue(self, time_ns: int) -> Iterator[str]:
        since_ns = time_ns - QUEUE_GRACE_NS - self._history.longest_lease_ns
        # While any host is failing, the planner keeps capacity for its VMs.
        if not self._is_unconstrained or self._was_any_host_failing(since_ns, time_ns):
            return
        for name in self._list_queued_classes(since_ns):
            for host in self._evidence.hosts:
                if (self._last_release_ns[host] <= since_ns
                        and self._usage.has_capacity(host, name, *self._moving)
                        and self._was_healthy(host, since_ns, time_ns)):
                    yield (f"{name} was still queued at {self._evidence.format_time(time_ns)}, "
                           f"although {host} had capacity: {self._usage.describe_host(host)}")
                    del self._queued_since_ns[name]
                    break

    def _apply_row(self, row: PlacementRow) -> bool:
        """Returns whether the planner took the VM from the queue or from a failed host."""
        previous = self._current.get(row.vm)
        self._current[row.vm] = row
        old_host, new_host = _get_reserved_host(previous), _get_reserved_host(row)
        if old_host != new_host:
            self._usage.add_vm(old_host, row.vm, -1)
            self._usage.add_vm(new_host, row.vm, 1)
            self._last_release_ns[old_host] = row.time_ns
        self._queued_since_ns.pop(row.vm, None)
        was_moving = row.vm in self._moving
        self._moving.discard(row.vm)
        if row.state in ("stopping", "migrating"):
            self._moving.add(row.vm)
        if row.vm not in self._evidence.vms or row.vm in self._crashed:
            return False
        if row.state == "queued":
            self._queued_since_ns[row.vm] = row.time_ns
        return row.state in _PLACED_STATES and old_host != new_host and not was_moving

    def _list_queued_classes(self, queued_by_ns: int) -> list[str]:
        """Returns one queued VM for each combination of size and priority."""
        return list({tuple(self._evidence.vms[name][key] for key in ("priority", *RESOURCES)): name
                     for name, since_ns in self._queued_since_ns.items()
                     if since_ns <= queued_by_ns}.values())

    def _check_priority(self, row: PlacementRow, candidates: list[str]) -> Iterator[str]:
        vms = self._evidence.vms
        self._usage.add_vm(row.host, row.vm, -1)
        skipped = next((name for name in candidates
                        if vms[name]["priority"] > vms[row.vm]["priority"]
                        and self._usage.has_capacity(row.host, name, *self._moving)), None)
        self._usage.add_vm(row.host, row.vm, 1)
        if skipped and not self._was_relocated(row):
            yield (f"revision {row.revision} started {row.vm} (priority {vms[row.vm]['priority']}) "
                   f"on {row.host}, in capacity that the queued {skipped} (priority "
                   f"{vms[skipped]['priority']}) fits")

    def _was_relocated(self, row: PlacementRow) -> bool:
        return any(request["vm"] == row.vm and request["op"] == "relocate"
                   and request["result"] != "refused" and request["invoke_ns"] < row.time_ns
                   for request in self._evidence.requests)

    def _was_any_host_failing(self, first_ns: int, last_ns: int) -> bool:
        return any(first_ns - 2 * self._history.longest_lease_ns <= time_ns <= last_ns
                   for intervals in self._history.connectivity.isolations.values()
                   for interval in intervals for time_ns in (interval.begin_ns, interval.end_ns))

    def _was_healthy(self, host: str, first_ns: int, last_ns: int) -> bool:
        lease = self._history.find_final_lease(host, first_ns)
        return (lease is not None
                and lease.deadline_ns > last_ns + self._history.longest_lease_ns // 2
                and not self._history.connectivity.find_isolation(host, last_ns, last_ns))


def _get_reserved_host(row: PlacementRow | None) -> str:
    return row.host if row and row.state not in UNPLACED_STATES else ""
