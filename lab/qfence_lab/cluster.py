"""All processes of one lab, and the operations that actions build on."""

import asyncio
import random
import signal
import tempfile
import time
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from .addresses import Subnet
from .block_service import BlockService
from .host import Host
from .http_client import HttpClient
from .hypervisor import Hypervisor
from .json_lines import append_row
from .leader_tracker import LeaderTracker
from .libvirt_hypervisor import LibvirtHypervisor
from .load_pool import LoadPool
from .network import Network
from .processes import Process, get_program_path
from .scenario import LEADER_SELECTORS, Scenario
from .service import Service
from .tasks import TaskSet


class Cluster:
    def __init__(self, scenario: Scenario, output_directory: Path, features: set[str]) -> None:
        """`features` names the optional machinery to set up; see actions.FEATURES."""
        self.scenario = scenario
        self.features = features
        self.output_directory = output_directory
        self.work_directory = output_directory / "work"
        self.cluster_directory = self.work_directory / "cluster"  # Written by cluster init.
        self.client_config_path = self.cluster_directory / "client.toml"
        self.operation_log_path = self.work_directory / "lab-operations.jsonl"
        self.random = random.Random(scenario.seed)
        self.hypervisor = LibvirtHypervisor() if scenario.hypervisor == "libvirt" else Hypervisor()
        self._subnet = Subnet()
        self.hosts = {
            spec.name: Host(spec, self.cluster_directory / "hosts" / spec.name,
                            [self._subnet.get_host_ip(index, link_index)
                             for link_index in range(scenario.link_count)],
                            self.hypervisor, self._handle_exit)
            for index, spec in enumerate(scenario.voters)}
        self.network = Network(self.work_directory / "network", scenario.seed)
        self.block_service = BlockService(
            self.work_directory / "storage", scenario.storage,
            [self._subnet.get_shard_address(index) for index in range(scenario.shard_count)])
        self.load_pool = LoadPool(self.cluster_directory, self.work_directory)
        self.leader_tracker = LeaderTracker(self.hosts.values())
        self.requests = TaskSet()  # The operator's requests in flight.
        self._power_losses = TaskSet()

    @cached_property
    def client(self) -> HttpClient:
        return HttpClient(self.cluster_directory)

    def list_members(self) -> list[Host]:
        return [host for host in self.hosts.values() if host.is_member]

    def list_services(self) -> list[Service]:
        return [*self.load_pool.workers, *self.network.link_proxies, *self.network.storage_proxies,
                *self.block_service.shards.values()]

    def resolve_selectors(self, selectors: Iterable[str]) -> list[str]:
        """Returns each selected host once, in the order of `selectors`."""
        return list(dict.fromkeys(
            host.name for selector in selectors for host in self._select_hosts(selector)))

    def record_host_event(self, host: Host, event: str, reason: str) -> None:
        append_row(self.work_directory / "lab-events.jsonl", {
            "time_ns": time.monotonic_ns(), "host": host.name, "event": event, "reason": reason})

    async def run_cli(self, *arguments: object) -> tuple[int, str]:
        """Returns the exit status and the output of `qfence`."""
        with tempfile.NamedTemporaryFile("r", dir=self.work_directory) as output:
            process = Process([get_program_path("qfence"), *arguments], Path(output.name),
                              {"QFENCE_CONFIG": str(self.client_config_path)})
            try:
                return await process.wait_for_exit(), output.read().strip()
            finally:
                process.kill()

    async def kill_processes(self, hosts: Iterable[Host], target: str) -> None:
        for process in [process for host in hosts for process in host.kill(target)]:
            await process.wait_for_exit()

    async def power_off(self, hosts: list[Host], is_silent: bool = False) -> None:
        """With `is_silent`, the block service keeps the hosts' connections until power_on."""
        await self.network.send_command("power_off", hosts=[host.name for host in hosts],
                                        includes_storage=is_silent)
        await self.kill_processes(hosts, "host")

    async def power_on(self, hosts: list[Host]) -> None:
        await self.network.send_command("power_on", hosts=[host.name for host in hosts])
        await asyncio.gather(*(host.start() for host in hosts))

    async def wait_for_resets(self) -> None:
        await self._power_losses.stop(timeout_s=None)

    async def stop(self) -> None:
        hosts = self.hosts.values()
        # Daemons first, or they would record the end of the VMs as failures.
        await self.kill_processes(hosts, "daemon")
        await self.kill_processes(hosts, "host")
        try:
            await self.wait_for_resets()
            await self.requests.stop()
            await asyncio.sleep(0.1)  # The block service logs the last closes.
        finally:
            for service in self.list_services():
                await service.stop()
            if "client" in vars(self):
                self.client.close()
            self._subnet.release()

    def _select_hosts(self, selector: str) -> list[Host]:
        if selector in self.hosts:
            return [self.hosts[selector]]
        if selector == "all":
            return self.list_members()
        if selector not in LEADER_SELECTORS:
            rack = [host for host in self.hosts.values() if host.spec.rack == selector]
            return [host for host in rack if host.is_member] or rack
        leader = self.leader_tracker.find_leader()
        if selector == "leader":
            return [leader]
        rack = self._select_hosts(leader.spec.rack)
        if selector == "leader-rack":
            return rack
        hosts = dict.fromkeys([leader, *rack, *self.list_members()])
        return list(hosts)[:max(1, len(self.scenario.hosts) // 4)]

    def _handle_exit(self, host: Host, process: Process) -> None:
        status = process.exit_status.result()
        is_watchdog = process is host.watchdog
        if status == 2 and host.has_had_disk_fault and not is_watchdog:
            self.record_host_event(host, "start_failed", process.describe_exit())
        elif status not in (0, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGUSR1):
            self.record_host_event(host, "unexpected_exit", process.describe_exit())
        if is_watchdog:
            self.record_host_event(host, "reset", "the watchdog died or its timer fired")
        if is_watchdog or process is host.leaving_daemon:
            # Until the network is silent, the daemon must neither act nor close its connections.
            host.pause("daemon")
            self._power_losses.start_task(self._finish_power_loss(host, process))

    async def _finish_power_loss(self, host: Host, process: Process) -> None:
        await self.power_off([host])
        await process.wait_for_exit()
        self.record_host_event(host, "powered_off", f"{process.name} ended")
