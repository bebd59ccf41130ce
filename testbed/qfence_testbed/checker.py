"""Judges a run from its evidence files, above all from the writes that reached the storage."""

import csv
import json
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, pairwise
from pathlib import Path
from typing import NamedTuple

from qfence_lab.evidence import NS_PER_MS, NS_PER_S, Evidence, PlacementRow
from qfence_lab.json_lines import parse_rows
from qfence_lab.schema import Table

from .options import Options
from .records import FAILED_READ_FLAG

RECOVERY_LIMIT_S = 120
# A guest writes four times a second; a longer gap than this is an interruption.
_GAP_NS = 5 * NS_PER_S
_FAULT_ENDS = ("heal", "restart")


class Write(NamedTuple):
    time_ns: int
    host: str
    instance: int
    epoch: int
    sequence: int
    error_count: int


class Run:
    """A run whose faults do not overlap."""

    def __init__(self, directory: Path) -> None:
        self.evidence = Evidence(directory)
        self.writes: dict[str, list[Write]] = defaultdict(list)
        with (directory / "writes.csv").open() as file:
            for row in csv.DictReader(file):
                if row["op"] == "write":
                    self.writes[row["disk"]].append(Write(
                        int(row["time_ns"]), row["host"],
                        *(int(row[column]) for column in Write._fields[2:])))
        self.interruptions = list(self._find_interruptions())

    def find_violations(self) -> dict[str, Iterable[str]]:
        return {"P1": self.find_second_writers(),
                "P2": chain(self.find_writes_without_lease(), self.find_early_starts()),
                "P3": self.find_late_recoveries(),
                "no_lost_write": self.find_lost_writes(),
                "no_collateral_damage": self.find_collateral_damage(),
                "scenario": self.evidence.inventory["scenario_failures"]}

    def find_second_writers(self) -> Iterator[str]:
        for disk, writes in self.writes.items():
            replaced_instances = set()
            for previous, write in pairwise(writes):
                if write.instance == previous.instance:
                    continue
                if write.instance in replaced_instances or write.epoch <= previous.epoch:
                    yield (f"{disk}: {write.host} wrote with epoch={write.epoch} at "
                           f"{self.evidence.format_time(write.time_ns)}, after {previous.host} "
                           f"with epoch={previous.epoch}")
                    break
                replaced_instances.add(previous.instance)

    def find_lost_writes(self) -> Iterator[str]:
        """A new instance continues after the highest sequence number that it reads."""
        for disk, writes in self.writes.items():
            for previous, write in pairwise(writes):
                if write.sequence < previous.sequence + (write.instance != previous.instance):
                    yield (f"{disk}: sequence={write.sequence} at "
                           f"{self.evidence.format_time(write.time_ns)} follows "
                           f"sequence={previous.sequence}")
                    break

    def find_writes_without_lease(self) -> Iterator[str]:
        """A lease ends at most lease_ms after its host has lost the majority, and at the
        latest deadline that its watchdog has logged, unless a scenario disabled that watchdog."""
        lease_ns = self.evidence.inventory["lease_ms"] * NS_PER_MS
        format_time = self.evidence.format_time
        for fault in self.evidence.faults:
            for host in fault["hosts"] if fault.get("cuts_majority") else ():
                end_ns = self._find_fault_end_ns(fault, host)
                for disk, writes in self.writes.items():
                    times_ns = [write.time_ns for write in writes if write.host == host
                                and fault["applied_ns"] < write.time_ns < end_ns]
                    if times_ns and times_ns[-1] > fault["applied_ns"] + lease_ns:
                        yield (f"{disk}: {host} wrote at {format_time(times_ns[-1])}, "
                               "more than a lease after it lost the majority")
                    elif late_ns := self._find_write_after_deadline(host, times_ns):
                        yield f"{disk}: {host} wrote at {format_time(late_ns)}, after its deadline"

    def find_early_starts(self) -> Iterator[str]:
        """While a host is off or cut off, a VM that it ran until then starts elsewhere only after
        the host's deadline."""
        for fault in self.evidence.faults:
            for host in fault["hosts"] if fault.get("cuts_majority") or (
                    fault["action"], fault.get("target")) == ("crash", "host") else ():
                end_ns = self._find_fault_end_ns(fault, host)
                previous_rows: dict[str, PlacementRow] = {}
                for row in self.evidence.placements:
                    if row.time_ns < fault["applied_ns"]:
                        previous_rows[row.vm] = row
                    elif row.time_ns < end_ns and row.state == "starting" and row.host != host:
                        previous = previous_rows.pop(row.vm, row)
                        deadline_ns = self._get_deadline_ns(host, row.time_ns)
                        if (previous.host, previous.state) == (host, "running") and (
                                row.time_ns < (deadline_ns or 0)):
                            yield (f"{row.vm} was started on {row.host} at "
                                   f"{self.evidence.format_time(row.time_ns)}, before the deadline "
                                   f"{self.evidence.format_time(deadline_ns or 0)} of {host}")

    def _get_deadline_ns(self, host: str, time_ns: int) -> int | None:
        """Returns the latest deadline that `host` had logged by `time_ns`."""
        leases = self.evidence.leases.get(host, [])
        index = bisect_right(leases, time_ns, key=lambda lease: lease.time_ns)
        return leases[index - 1].deadline_ns if index else None

    def _find_write_after_deadline(self, host: str, times_ns: list[int]) -> int | None:
        if any(fault.get("disables_self_fencing") and host in fault["hosts"]
               for fault in self.evidence.faults):
            return None
        return next((time_ns for time_ns in times_ns
                     if time_ns > (self._get_deadline_ns(host, time_ns) or time_ns)), None)

    def find_late_recoveries(self) -> Iterator[str]:
        for row in self.interruptions:
            if row["next_write_s"] > RECOVERY_LIMIT_S:
                # The manual promises two minutes with a shorter lease than the server's default.
                is_lock_cause = (
                    self._get_nfs_lease_s() >= Options.nfs_lease_s
                    and row["next_write_s"] - row.get("lock_wait_s", 0) <= RECOVERY_LIMIT_S)
                yield (f"{row['vm']}: next_write_s={row['next_write_s']}, counted from "
                       f"{row['counted_from']}"
                       + "; late only through the NFS server's lease" * is_lock_cause)
        for name in self.evidence.vms:
            writes = self.writes.get(name)
            if not writes or writes[-1].time_ns < self.evidence.end_ns - _GAP_NS:
                yield f"{name} does not write at the end of the run"
            if any(write.error_count & FAILED_READ_FLAG for write in writes or ()):
                yield f"{name}: an instance's first read failed, which ends a real guest's boot"

    def find_collateral_damage(self) -> Iterator[str]:
        yield from self._find_unexplained_stops()
        for disk, writes in self.writes.items():
            if error_count := max(write.error_count for write in writes):
                yield f"{disk}: the guest got error_count={error_count} I/O errors"

    def _find_unexplained_stops(self) -> Iterator[str]:
        """inventory.json names the instances that may restart, and the hosts that may be reset."""
        inventory = self.evidence.inventory
        for row in self.interruptions:
            if row["is_restart"] and row["instance"] not in inventory["restartable_instances"]:
                yield f"{row['vm']} was restarted, but its host {row['old_host']} had not failed"
        nfs_reset_counts = Counter[str](inventory.get("nfs_reset_hosts", ()))
        for row in self.evidence.get_host_events("reset"):
            if (host := row["host"]) not in inventory["resettable_hosts"]:
                nfs_reset_counts[host] -= 1
                yield (f"{host} was reset at {self.evidence.format_time(row['time_ns'])}"
                       + ", with unsent NFS writes" * (nfs_reset_counts[host] >= 0))

    def _find_fault_end_ns(self, fault: Table, host: str) -> int:
        return min((int(row["begin_ns"]) for row in self.evidence.get_faults(*_FAULT_ENDS)
                    if host in row["hosts"] and row["begin_ns"] > fault["begin_ns"]),
                   default=self.evidence.end_ns)

    def _find_interruptions(self) -> Iterator[Table]:
        for disk, writes in self.writes.items():
            instances = {writes[0].instance}
            for previous, write in pairwise(writes):
                is_restart = write.instance not in instances
                instances.add(write.instance)
                if write.time_ns > self.evidence.start_ns and (
                        is_restart or write.time_ns - previous.time_ns > _GAP_NS):
                    row = self._describe_interruption(disk, previous, write, is_restart)
                    if is_restart and (wait_s := self._measure_lock_wait_s(disk, previous, write)):
                        row["lock_wait_s"] = wait_s
                    yield row

    def _get_nfs_lease_s(self) -> int:
        return int(self.evidence.inventory.get("options", {}).get("nfs_lease_s", 0))

    def _measure_lock_wait_s(self, vm: str, previous: Write, write: Write) -> float:
        """Returns for how long starts found the image locked, within one lease of the NFS server
        after `previous`. Only the hosts' event logs have the reasons."""
        end_ns = min(write.time_ns, previous.time_ns + self._get_nfs_lease_s() * NS_PER_S)
        revisions = {row["revision"] for path in self.evidence.directory.glob("work/*-events.jsonl")
                     for row in parse_rows(path.read_bytes()) if row.get("vm") == vm
                     and row.get("reason", "").startswith("another process holds the lock")}
        # A new leader logs earlier changes again; placements.csv has the first time of each.
        times_ns = [row.time_ns for row in self.evidence.placements if row.vm == vm
                    and row.revision in revisions and previous.time_ns < row.time_ns < end_ns]
        return round((max(times_ns, default=0) - min(times_ns, default=0)) / NS_PER_S, 1)

    def _describe_interruption(self, disk: str, previous: Write, write: Write,
                               is_restart: bool) -> Table:
        """A restart counts from its host's fault, or from the return of the majority if that is
        later. The pause of an instance counts from the last fault that began or ended."""
        faults = [row for row in self.evidence.faults if row["begin_ns"] < write.time_ns]
        if is_restart:
            faults = [row for row in faults if row.get("restores_majority") or (
                row["action"] not in _FAULT_ENDS and previous.host in row["hosts"]
                and row["begin_ns"] < previous.time_ns + NS_PER_S)]
        origin = faults[-1] if faults else {"action": "last write", "begin_ns": previous.time_ns}

        def get_offset_s(time_ns: int) -> float:
            return round((time_ns - int(origin["begin_ns"])) / NS_PER_S, 1)

        row = {"vm": disk, "instance": previous.instance, "is_restart": is_restart,
               "old_host": previous.host, "new_host": write.host, "counted_from": origin["action"],
               "last_write_s": get_offset_s(previous.time_ns)}
        if is_restart:
            for key, state in (("start_issued_s", "starting"), ("running_s", "running")):
                row[key] = get_offset_s(min(
                    (change.time_ns for change in self.evidence.placements if change.vm == disk
                     and change.state == state and change.epoch > previous.epoch),
                    default=write.time_ns))
            if deadline_ns := self._get_deadline_ns(
                    previous.host, int(origin["begin_ns"] + row["start_issued_s"] * NS_PER_S)):
                row["deadline_s"] = get_offset_s(deadline_ns)
            # A start is repeated while the previous instance's lock lasts.
            row["last_start_issued_s"] = get_offset_s(max(
                (change.time_ns for change in self.evidence.placements if change.vm == disk
                 and change.state == "starting" and change.time_ns < write.time_ns),
                default=write.time_ns))
        return row | {"next_write_s": get_offset_s(write.time_ns)}


def check_run(directory: Path, run_type: type[Run] = Run) -> Table:
    """Writes and returns summary.json."""
    run = run_type(directory)
    violations = {name: list(messages) for name, messages in run.find_violations().items()}
    summary = {"passed": not any(violations.values()), "violations": violations,
               "interruptions": run.interruptions}
    write_summary(directory, summary)
    return summary


def write_summary(directory: Path, summary: Table) -> None:
    (directory / "summary.json").write_text(json.dumps(summary, indent=1) + "\n")
