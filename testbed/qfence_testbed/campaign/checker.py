"""Judges a run with overlapping faults. What may stop follows from faults.jsonl alone."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from qfence_lab.checker.durability import check_durability, describe_request
from qfence_lab.checker.history import History
from qfence_lab.checker.reads import check_read_contents, check_read_order, describe_response
from qfence_lab.evidence import NS_PER_MS, NS_PER_S, Evidence, PlacementRow
from qfence_lab.schema import Table

from ..checker import Run, Write
from .load import OVERSIZED_VM_NAMES

# The storage timeout is 30 s. A probe that was already late when the cut began shortens it.
_TOLERATED_STORAGE_LOSS_S = 25
# 2 s below the documented values, for an emulated host to answer again.
_TOLERATED_BLACKOUT_S = 33
_TOLERATED_SILENCE_S = 8  # Of the cluster network and the storage together, on the short lease.
_DAEMON_START_NS = 10 * NS_PER_S  # From `systemctl is-active` until the daemon votes.
_DAEMON_RESTART_LIMIT_S = 15  # From a daemon's crash until `systemctl is-active`.
# Longer than an emulated boot, and than the 11 s after which a host counts as silent.
_REPORT_DELAY_NS = 20 * NS_PER_S
# A guest's state is a committed report, so after a lost majority it follows the election.
_FIRST_COMMIT_NS = 2 * NS_PER_S
_RESUME_LIMIT_S = 15  # From the end of the faults that paused a VM to its next write.
_DOWNTIME_ERROR_S = 15  # A report counts from the last renewal, and the storage from a write.


class Condition(NamedTuple):
    """A fault may have been in force during `outer`, and certainly was during `inner`."""

    row: Table
    outer: range
    inner: range

    @property
    def stops_host(self) -> bool:
        return self.row.get("target") in ("host", "watchdog")

    @property
    def restarts_daemon(self) -> bool:
        return self.row.get("target") == "daemon" and self.row["action"] in ("crash", "upgrade")

    @property
    def cuts_majority(self) -> bool:
        return bool(self.row.get("cuts_majority") or self.stops_host
                    or self.row.get("target") == "daemon")

    @property
    def cuts_storage(self) -> bool:
        return bool(self.row.get("storage"))


class CampaignRun(Run):
    def find_violations(self) -> dict[str, Iterable[str]]:
        return super().find_violations() | {
            "P4": self._find_lost_changes(),
            "P5": self._find_minority_changes(),
            "true_reports": [*self._find_false_states(), *self._find_false_incidents()]}

    @cached_property
    def _history(self) -> History:
        evidence = Evidence(self.evidence.directory)
        evidence.vms.update({name: {"name": name} for name in OVERSIZED_VM_NAMES})
        return History(evidence)

    @cached_property
    def _conditions(self) -> list[Condition]:
        """A host that was reset or lost its power counts as failed until it has joined again."""
        evidence = self.evidence
        ends = {row["event_index"]: row for row in evidence.get_faults("end")}
        resets = [{"action": "reset", "hosts": [row["host"]], "target": "host",
                   "begin_ns": row["time_ns"], "applied_ns": row["time_ns"]}
                  for row in evidence.get_host_events("reset")]
        conditions = []
        for row in (row for row in (*evidence.faults, *resets) if row["action"] != "end"):
            end = ends.get(row.get("event_index"), row)
            end_ns = end["applied_ns"] + _DAEMON_START_NS * (row.get("target") == "daemon")
            if row.get("target") in ("host", "watchdog"):
                end_ns = min((time_ns for time_ns in self._history.get_event_times(
                    row["hosts"][0], "joined") if time_ns > end["begin_ns"]), default=end_ns)
            conditions.append(Condition(
                row, range(row["begin_ns"], end_ns),
                range(row["applied_ns"], 0 if "error" in row else end["begin_ns"])))
        return conditions

    def _find_fault_end_ns(self, fault: Table, host: str) -> int:
        return next(item.inner.stop for item in self._conditions if item.row is fault)

    def _select_conditions(self, host: str, begin_ns: int, end_ns: int) -> list[Condition]:
        return [item for item in self._conditions if host in item.row["hosts"]
                and item.outer.start <= end_ns and begin_ns <= item.outer.stop]

    def _list_hosts(self, time_ns: int, is_affected: Callable[[Condition], bool]) -> set[str]:
        return {host for item in self._conditions if time_ns in item.outer and is_affected(item)
                for host in item.row["hosts"]}

    def _may_lack_majority(self, host: str, time_ns: int) -> bool:
        hosts = self._list_hosts(time_ns, lambda item: item.cuts_majority)
        return host in hosts or 2 * len(hosts) >= len(self.evidence.hosts)

    def _may_have_short_lease(self, host: str, begin_ns: int, end_ns: int) -> bool:
        def find_last_ns(event: str, time_ns: int) -> int:
            return max((event_ns for event_ns in self._history.get_event_times(host, event)
                        if event_ns < time_ns), default=0)
        return find_last_ns("short_lease_enabled", end_ns) > find_last_ns(
            "short_lease_disabled", begin_ns)

    def _may_lose_vms(self, host: str, begin_ns: int, end_ns: int) -> bool:
        """Whether `host` had a fault of its own, and more than it must tolerate, in the interval.
        A stall of every host takes no VM from a host without one, even if its daemon restarts."""
        own = [item for item in self._select_conditions(host, begin_ns, end_ns)
               if item.row["hosts"] == [host] and item.row["action"] != "reset"
               and not item.restarts_daemon and (item.cuts_majority or item.cuts_storage)]
        seconds = range(begin_ns, end_ns, NS_PER_S)
        return bool(own) and (
            any(item.stops_host for item in own)
            or sum(self._may_lack_majority(host, time_ns)
                   for time_ns in seconds) >= _TOLERATED_BLACKOUT_S
            or self._may_have_short_lease(host, begin_ns, end_ns) and sum(
                self._may_lack_majority(host, time_ns)
                and host in self._list_hosts(time_ns, lambda item: item.cuts_storage)
                for time_ns in seconds) >= _TOLERATED_SILENCE_S
            or sum(host in self._list_hosts(time_ns, lambda item: item.cuts_storage)
                   for time_ns in seconds) >= _TOLERATED_STORAGE_LOSS_S)

    def _list_states(self, vm: str, begin_ns: int, end_ns: int) -> list[tuple[PlacementRow, int]]:
        """Returns each state that `vm` had within the interval, with the time of its end."""
        rows = self._history.placements_by_vm[vm]
        return [(row, next_ns) for row, next_ns in zip(
            rows, [*(row.time_ns for row in rows[1:]), self.evidence.end_ns])
            if row.time_ns < end_ns and next_ns > begin_ns]

    def _describe_interruption(self, disk: str, previous: Write, write: Write,
                               is_restart: bool) -> Table:
        origin_ns, origin = max(self._list_restart_origins(disk, previous, write) if is_restart
                                else self._list_resume_origins(disk, previous, write))
        return {"vm": disk, "at": self.evidence.format_time(previous.time_ns),
                "is_restart": is_restart, "old_host": previous.host, "new_host": write.host,
                "gap_s": round((write.time_ns - previous.time_ns) / NS_PER_S, 1),
                "counted_from": origin,
                "next_write_s": round((write.time_ns - origin_ns) / NS_PER_S, 1),
                **({"cause": self._explain_restart(disk, previous, write)} if is_restart else {})}

    def _list_restart_origins(self, vm: str, previous: Write,
                              write: Write) -> Iterator[tuple[int, str]]:
        """P3 needs a quorum, storage, an enabled VM, and a destination that does not fail too."""
        yield min((item.outer.start for item in self._select_conditions(
            previous.host, previous.time_ns, previous.time_ns + NS_PER_S)),
            default=previous.time_ns), "its fault"
        for time_ns in range(previous.time_ns, write.time_ns, NS_PER_S):
            if 2 * len(self._list_hosts(time_ns, lambda item: item.cuts_majority
                                        or item.cuts_storage)) >= len(self.evidence.hosts):
                yield time_ns, "the return of a majority with storage"
        for row, end_ns in self._list_states(vm, previous.time_ns, write.time_ns):
            if row.state == "stopped":
                yield end_ns, "enable"
            elif row.state in ("waiting", "starting"):
                for item in self._select_conditions(row.host, row.time_ns, end_ns):
                    yield max(item.outer.start, row.time_ns), "a fault of its destination"

    def _list_resume_origins(self, vm: str, previous: Write,
                             write: Write) -> Iterator[tuple[int, str]]:
        """A VM pauses without storage, in a freeze, in a migration, and until the cluster has
        stored a change of its disks."""
        host, begin_ns = previous.host, previous.time_ns
        yield begin_ns, "its last write"
        migration_ends_ns = [end_ns for row, end_ns in self._list_states(
            vm, begin_ns, write.time_ns) if row.state == "migrating"]
        yield from ((min(end_ns, write.time_ns), "its migration") for end_ns in migration_ends_ns)
        lease_seconds = range(begin_ns - self._history.longest_lease_ns, write.time_ns, NS_PER_S)
        needs_majority = migration_ends_ns or sum(
            self._may_lack_majority(host, time_ns) for time_ns in lease_seconds
        ) >= _TOLERATED_BLACKOUT_S or any(
            row["vm"] == vm and row["op"] in ("snapshot", "hot-plug")
            and row["invoke_ns"] < write.time_ns and begin_ns < row["complete_ns"] + 5 * NS_PER_S
            for row in self.evidence.operations)
        for time_ns in range(begin_ns, write.time_ns, NS_PER_S // 4):
            if {host, write.host} & self._list_hosts(time_ns, lambda item: item.cuts_storage):
                yield time_ns, "the return of its storage"
            elif needs_majority and any(self._may_lack_majority(name, time_ns)
                                        for name in (host, write.host)):
                yield time_ns, "the return of its majority"

    def _explain_restart(self, vm: str, previous: Write, write: Write) -> str | None:
        lease_ns, host = self._history.longest_lease_ns, previous.host
        states = self._list_states(vm, previous.time_ns - lease_ns, write.time_ns)
        # The cluster has given the instance up by then.
        end_ns = min((row.time_ns for row, _ in states if row.time_ns > previous.time_ns and (
            row.state in ("queued", "waiting", "stopped") or row.epoch == write.epoch)),
            default=write.time_ns)
        for row, _ in states:
            if (row.state, row.epoch) == ("stopping", previous.epoch) and any(
                    request["op"] in ("disable", "relocate") and request["result"] != "refused"
                    and row.time_ns - 3 * lease_ns < request["invoke_ns"] < row.time_ns
                    for request in self._history.requests_by_vm[vm]):
                return "a request"
        if any(item.row.get("target") == "qemu"
               for item in self._select_conditions(host, previous.time_ns - lease_ns, end_ns)):
            return "its crash"
        if self._may_lose_vms(host, previous.time_ns - lease_ns, end_ns):
            return "its host's fault"
        # docs/libvirt.md and docs/watchdog.md: a target's failure or a freeze can end it.
        if any(row.state == "migrating" and next_ns > previous.time_ns - _REPORT_DELAY_NS
               for row, next_ns in states) and any(
                   self._select_conditions(name, previous.time_ns, end_ns)
                   for name in self.evidence.hosts):
            return "a fault during its migration"
        return None

    def _find_unexplained_stops(self) -> Iterator[str]:
        for row in self.interruptions:
            if row["is_restart"] and not row["cause"]:
                yield f"no fault or request explains the restart of {row['vm']} at {row['at']}"
            if not row["is_restart"] and row["next_write_s"] > _RESUME_LIMIT_S:
                yield (f"{row['vm']} paused at {row['at']} until {row['next_write_s']} s after "
                       f"{row['counted_from']}")
        for item in self._conditions:
            down_s = (item.outer.stop - _DAEMON_START_NS - item.row["applied_ns"]) // NS_PER_S
            if item.restarts_daemon and down_s > _DAEMON_RESTART_LIMIT_S:
                yield (f"the daemon of {item.row['hosts'][0]} was down for {down_s} s from "
                       f"{self.evidence.format_time(item.row['applied_ns'])}")
        for row in (*self.evidence.get_host_events("reset"),
                    *self.evidence.get_host_events("revoked")):
            join_ns = max(time_ns for time_ns in self._history.get_event_times(
                row["host"], "joined") if time_ns < row["time_ns"])
            begin_ns = max(join_ns, row["time_ns"] - 3 * self._history.longest_lease_ns)
            if not self._may_lose_vms(row["host"], begin_ns, row["time_ns"]):
                yield (f"no fault explains that {row['host']} was {row['event']} at "
                       f"{self.evidence.format_time(row['time_ns'])}: {row['reason']}")

    def _find_lost_changes(self) -> Iterator[str]:
        yield from check_durability(self._history)
        yield from check_read_order(self._history)
        # Only the leader logs a change, and its power loss drops its last rows. The oversized VMs
        # change twice a second, but need no log: their state follows from `enabled`, which
        # check_durability has compared with the requests.
        history = History(self.evidence)
        history.reads = [read for read in history.reads
                         if read["vm"]["name"] not in OVERSIZED_VM_NAMES]
        yield from check_read_contents(history)
        for name in OVERSIZED_VM_NAMES:
            for read in self._history.reads_by_vm[name]:
                vm = read["vm"]
                if (vm["state"], vm["epoch"]) != ("queued" if vm["enabled"] else "stopped", 0):
                    yield f"{describe_response(self.evidence, read)} returned {vm}"

    def _find_minority_changes(self) -> Iterator[str]:
        for request in self._history.acknowledged:
            cut_hosts = {host for item in self._conditions for host in item.row["hosts"]
                         if (item.row.get("cuts_majority") or item.row.get("target") == "host")
                         and request["invoke_ns"] in item.inner
                         and request["complete_ns"] in item.inner}
            if request["via"] in cut_hosts or 2 * len(cut_hosts) >= len(self.evidence.hosts):
                yield f"a minority acknowledged {describe_request(self.evidence, request)}"

    def _count_writes(self, vm: str, begin_ns: int, end_ns: int) -> int:
        first, last = (bisect_left(self.writes[vm], time_ns, key=lambda write: write.time_ns)
                       for time_ns in (begin_ns, end_ns))
        return last - first

    def _precedes_first_commit(self, time_ns: int) -> bool:
        """Whether `time_ns` is in the first 2 s of a term that ended the lack of a majority."""
        return any(0 <= time_ns - row["time_ns"] < _FIRST_COMMIT_NS
                   and self._may_lack_majority(row["host"], row["time_ns"] - 5 * NS_PER_S)
                   for row in self.evidence.get_host_events("elected"))

    def _find_false_states(self) -> Iterator[str]:
        """A VM that is reported as stopped does not write. One that is reported as running, with
        no sign of trouble, does."""
        for vm in self.writes:
            for row, end_ns in self._list_states(vm, 0, self.evidence.end_ns):
                if row.state == "stopped" and self._count_writes(vm, row.time_ns, end_ns):
                    yield f"{vm} wrote after its stop at {self.evidence.format_time(row.time_ns)}"
            reads = [
                read for read in self._history.reads_by_vm[vm]
                if read["vm"]["state"] == "running"
                and not any(map(read["vm"].get, ("host_failed", "guest_state", "problem")))
                and not self._count_writes(vm, read["invoke_ns"] - _REPORT_DELAY_NS,
                                           read["complete_ns"] + _REPORT_DELAY_NS)]
            # Separately, so that the known issue's reads hide no later one.
            for is_early in (True, False):
                times_ns = [read["invoke_ns"] for read in reads
                            if self._precedes_first_commit(read["complete_ns"]) == is_early]
                for previous_ns, time_ns in pairwise([0, *times_ns]):
                    if time_ns > previous_ns + _REPORT_DELAY_NS:
                        yield (f"{vm} was reported as running at "
                               f"{self.evidence.format_time(time_ns)}, but did not write within "
                               f"{_REPORT_DELAY_NS // NS_PER_S} s of that"
                               + "; a majority had just returned" * is_early)

    def _find_false_incidents(self) -> Iterator[str]:
        """Each revocation is in an incident, and each recovery there is one at the storage."""
        if not self.evidence.final:
            return
        incidents = self.evidence.final["incidents"]
        for host in self.evidence.hosts:
            count = sum(row["host"] == host for incident in incidents for row in incident["hosts"])
            times_ns = self._history.get_event_times(host, "revoked")
            if count != len(times_ns):
                yield f"{host} was revoked {len(times_ns)} times, but is in {count} incidents"
        for vm in (vm for incident in incidents for vm in incident["vms"]):
            downtime_s = vm["downtime_ms"] * NS_PER_MS / NS_PER_S
            if vm["outcome"] == "down" or vm["outcome"] == "recovered" and not any(
                    (row["vm"], row["new_host"]) == (vm["vm"], vm["recovery_host"])
                    and downtime_s > min(row["gap_s"], row["next_write_s"]) - _DOWNTIME_ERROR_S
                    for row in self.interruptions):
                yield f"the writes at the storage contradict the incident's row {vm}"
