"""The life cycle of one lab: start, inject, stop, and write the evidence."""

import asyncio
import itertools
import json
import shutil
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from .actions import FEATURES, load_actions
from .actions.vm_requests import compute_rate_per_s
from .cluster import Cluster
from .console import Console
from .errors import LabError
from .evidence import NS_PER_S
from .final_read import read_final_state
from .injector import Injector
from .limits import list_exceeded_limits, raise_soft_limits
from .load_worker import DRAIN_TIMEOUT_S
from .merge import merge_logs
from .output_directory import claim_output_directory
from .processes import adopt_orphans
from .scenario import Scenario
from .scenario_parser import parse_event
from .schema import Table
from .startup import check_processes, start_cluster
from .tasks import TaskSet, sleep_until
from .toml_files import format_toml


class Lab:
    """A cluster that is ready. Its construction is the instant at_s = 0."""

    def __init__(self, cluster: Cluster, console: Console, launch_ns: int) -> None:
        self.cluster = cluster
        self.background_tasks = TaskSet()  # Cancelled when the lab finishes.
        self._injector = Injector(cluster, console.report_fault)
        self._event_indexes = itertools.count(len(cluster.scenario.events))
        cluster.leader_tracker.find_leader()  # Reads the logs of the start ahead of any event.
        for host in cluster.hosts.values():
            host.sample_usage()
            host.daemon_meter.mark_start()
            host.watchdog_meter.mark_start()
        self.start_ns = time.monotonic_ns()
        self.startup_s = round((self.start_ns - launch_ns) / NS_PER_S, 3)

    def get_elapsed_s(self) -> float:
        return (time.monotonic_ns() - self.start_ns) / NS_PER_S

    async def run_events(self, duration_s: float) -> None:
        await self._injector.run_events(self.cluster.scenario.events, self.start_ns, duration_s)
        await sleep_until(self.start_ns + int(duration_s * NS_PER_S))

    async def inject_event(self, table: Table) -> Table:
        """Applies an event now. Returns its row of faults.jsonl, and any request's outcome."""
        event = parse_event({**table, "at_s": round(self.get_elapsed_s(), 3)},
                            next(self._event_indexes), self.cluster.scenario)
        fault = await self._injector.apply_event(event)
        if "for_s" in fault.row:
            self.background_tasks.start_task(self._injector.end_fault(fault))
        return fault.row | (await fault.completion if fault.completion else {})

    async def finish(self, is_interactive: bool) -> None:
        """Stops the clients first, so that no request is concurrent with the final read."""
        cluster = self.cluster
        await self.background_tasks.stop()
        await asyncio.gather(cluster.load_pool.stop_load(), cluster.requests.stop(DRAIN_TIMEOUT_S))
        end_ns = time.monotonic_ns()
        resources = self._measure_resources()
        if final_read := await read_final_state(cluster):
            end_ns = time.monotonic_ns()
            # No request completes during the read, so any instant within it is a valid time_ns.
            time_ns = max(final_read[0], end_ns - NS_PER_S)
            _write_json(cluster, "final", {"time_ns": time_ns, **final_read[1].parse_body()})
        _write_json(cluster, "resources", resources)
        _write_json(cluster, "inventory", {
            "start_ns": self.start_ns, "end_ns": end_ns, "startup_s": self.startup_s,
            "interactive": is_interactive, **describe_inventory(cluster.scenario)})
        check_processes(cluster, includes_hosts=False)

    def _measure_resources(self) -> Table:
        duration_s = self.get_elapsed_s()
        for host in self.cluster.hosts.values():
            host.sample_usage()
        return {name: {**host.daemon_meter.summarize_usage(duration_s),
                       "watchdog": host.watchdog_meter.summarize_usage(duration_s)}
                for name, host in self.cluster.hosts.items()}


@asynccontextmanager
async def open_lab(scenario: Scenario, output_directory: Path, console: Console,
                   is_interactive: bool = False) -> AsyncIterator[Lab]:
    """Leaving the context stops every process and writes the evidence.

    An interactive lab is prepared for any action, and expects other clients beside its own.
    """
    launch_ns = time.monotonic_ns()
    output_directory = output_directory.resolve()
    raise_soft_limits()
    existing_parent = next(filter(Path.exists, [output_directory, *output_directory.parents]))
    if exceeded_limits := list_exceeded_limits(scenario, existing_parent):
        raise LabError("the scenario exceeds this machine's limits: " + "; ".join(exceeded_limits))
    features = set(FEATURES) if is_interactive else {
        feature for event in scenario.events
        for feature in load_actions()[event.action].list_features(event.arguments)}
    with claim_output_directory(output_directory), adopt_orphans():
        (output_directory / "work" / "scenario.toml").write_text(format_toml(scenario.document))
        cluster = Cluster(scenario, output_directory, features)
        try:
            await start_cluster(cluster, console.report_progress)
            await _prepare_load_workers(cluster)
            initial_counts = await cluster.network.send_command("get_statistics")
            lab = Lab(cluster, console, launch_ns)
            console.report_progress(f"ready after {lab.startup_s:.1f} s")
            yield lab
            counts = await cluster.network.send_command("get_statistics")
            _write_json(cluster, "network",
                        {key: count - initial_counts[key] for key, count in counts.items()})
            await lab.finish(is_interactive)
        finally:
            await cluster.stop()
            merge_logs(output_directory)
            # Sparse images and sockets would make the directory hard to copy.
            for pattern in ("storage/*/disks", "cluster/hosts/*/run"):
                for directory in list(cluster.work_directory.glob(pattern)):
                    shutil.rmtree(directory)


def describe_inventory(scenario: Scenario) -> Table:
    return {
        "version": 1, "seed": scenario.seed, "lease_ms": scenario.lease_ms,
        "failover_delay_ms": scenario.failover_delay_ms,
        "witness": len(scenario.voters) > len(scenario.hosts), "settings": scenario.settings,
        "storage_mode": scenario.storage["mode"], "link_count": scenario.link_count,
        "hypervisor": scenario.hypervisor, "rules": scenario.rules,
        "shard_count": scenario.shard_count,
        "hosts": [{"name": host.name, "rack": host.rack, "memory_mib": host.memory_mib,
                   "vcpus": host.vcpus, **({"spare": True} if host.is_spare else {})}
                  for host in scenario.hosts],
        "vms": [{"name": vm.name, **vm.fields} for vm in scenario.vms],
    }


async def _prepare_load_workers(cluster: Cluster) -> None:
    rate_per_s = sum(compute_rate_per_s(event.arguments) for event in cluster.scenario.events
                     if event.action in ("load", "poll"))
    await cluster.load_pool.reserve_workers(rate_per_s)
    await cluster.load_pool.connect_workers(
        [host.api_address for host in cluster.list_members()], rate_per_s)


def _write_json(cluster: Cluster, name: str, content: Table) -> None:
    (cluster.output_directory / f"{name}.json").write_text(json.dumps(content) + "\n")
