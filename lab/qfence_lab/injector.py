"""Applies events one at a time and writes faults.jsonl."""

import asyncio
import time
from collections.abc import Callable

from .actions import Fault, load_actions
from .cluster import Cluster
from .evidence import NS_PER_S
from .json_lines import append_row
from .scenario import Event
from .schema import Table
from .tasks import sleep_until

# Requests with equal at_s complete in file order, unless that takes longer than this.
REQUEST_ORDERING_NS = 200_000_000


class Injector:
    def __init__(self, cluster: Cluster, report_row: Callable[[Table], None]) -> None:
        self._cluster = cluster
        self._report_row = report_row
        self._path = cluster.output_directory / "faults.jsonl"
        self._path.touch()
        self._lock = asyncio.Lock()

    async def run_events(self, events: list[Event], start_ns: int, duration_s: float) -> None:
        """Applies `events`, and ends those whose for_s elapses within `duration_s`."""
        steps = [(round(event.at_s, 6), True, event) for event in events]
        steps += [(round(event.at_s + event.arguments["for_s"], 6), False, event)
                  for event in events if "for_s" in event.arguments]
        steps.sort(key=lambda step: step[:2])  # At one instant: ends, then starts in file order.
        faults: dict[int, Fault] = {}
        for index, (at_s, is_start, event) in enumerate(steps):
            if at_s > duration_s:
                break
            due_ns = start_ns + int(at_s * NS_PER_S)
            await sleep_until(due_ns)
            if not is_start:
                await self.end_fault(faults.pop(event.event_index))
                continue
            fault = faults[event.event_index] = await self.apply_event(event)
            if fault.completion and index + 1 < len(steps) and steps[index + 1][0] == at_s:
                timeout_ns = due_ns + REQUEST_ORDERING_NS - time.monotonic_ns()
                await asyncio.wait([fault.completion], timeout=max(timeout_ns, 0) / NS_PER_S)

    async def apply_event(self, event: Event) -> Fault:
        async with self._lock:
            row: Table = {"event_index": event.event_index, "at_s": event.at_s,
                          "action": event.action, **event.arguments}
            for key in row.keys() & {"hosts", "peers"}:
                row[key] = self._cluster.resolve_selectors(row[key])
            fault = Fault(row, [self._cluster.hosts[name] for name in row.get("hosts", [])])
            row["begin_ns"] = time.monotonic_ns()
            await load_actions()[event.action].apply(self._cluster, fault)
            self._record_row(row)
            return fault

    async def end_fault(self, fault: Fault) -> None:
        """Waits until `fault` has been in force for its for_s, and ends it."""
        await sleep_until(fault.row["applied_ns"] + int(fault.row["for_s"] * NS_PER_S))
        async with self._lock:
            row = {**fault.select_keys("event_index", "hosts", "peers"), "action": "end",
                   "ended_action": fault.row["action"],
                   "at_s": round(fault.row["at_s"] + fault.row["for_s"], 6),
                   "begin_ns": time.monotonic_ns()}
            if fault.end:
                await fault.end()
            self._record_row(row)

    def _record_row(self, row: Table) -> None:
        row["applied_ns"] = time.monotonic_ns()
        append_row(self._path, row)
        self._report_row(row)
