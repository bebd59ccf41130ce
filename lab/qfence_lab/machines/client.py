"""The operator of a run on separate machines: registers the VMs, sends load, reads the result."""

import asyncio
import json
import random
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from ..errors import LabError
from ..http_client import Exchange, HttpClient
from ..lab import describe_inventory
from ..limits import raise_soft_limits
from ..load_pool import LoadPool
from ..scenario_parser import load_scenario
from ..schema import Table
from ..startup import STAGE_TIMEOUT_S, has_pending_short_leases

CLOCK_SKEW_MS = 50
REGISTRATION_BATCH_SIZE = 20_000


class MachineClient:
    def __init__(self, directory: Path) -> None:
        raise_soft_limits()
        self._directory = directory
        self._scenario = load_scenario(directory / "scenario.toml")
        self._client = HttpClient(directory / "cluster")
        endpoints = tomllib.loads((directory / "cluster" / "client.toml").read_text())["endpoints"]
        self._addresses = dict(zip(self._scenario.known_names["host"], endpoints))

    async def register_vms(self) -> None:
        scenario = self._scenario
        await self._wait_for_status("every host is online", lambda status: bool(
            status["host_counts"]["online"] == len(scenario.voters)))
        specs = [{"name": vm.name, **vm.fields} for vm in scenario.vms]
        for offset in range(0, len(specs), REGISTRATION_BATCH_SIZE):
            batch = specs[offset:offset + REGISTRATION_BATCH_SIZE]
            await self._repeat_request("POST", "/v1/vms/apply", {"vms": batch}, bool)
            await self._wait_for_status(f"{offset + len(batch)} VMs run", lambda status: bool(
                status["vm_counts"]["running"] >= offset + len(batch)))
        status = await self._wait_for_status(
            "no short lease is pending", lambda status: not has_pending_short_leases(status))
        print("long lease:", json.dumps(status.get("failover", {}).get("long_lease_hosts"))[:500])
        print("leader:", status["quorum"]["leader"])

    async def run_load(self, duration_s: float) -> None:
        """Runs each `load` event of the scenario throughout `duration_s`."""
        scenario = self._scenario
        loads = [event.arguments for event in scenario.events if event.action == "load"]
        pool = LoadPool(self._directory / "cluster", self._directory)
        rate_per_s = sum(load["rate_per_s"] for load in loads)
        await pool.reserve_workers(rate_per_s)
        await pool.connect_workers(list(self._addresses.values()), rate_per_s)
        start_ns = time.monotonic_ns()
        print(f"the load began at Unix time {time.time():.1f}", flush=True)
        for index, load in enumerate(loads):
            await pool.start_load(load | {
                "command": "load", "seed": f"{scenario.seed} {index}", "for_s": duration_s,
                "vms": scenario.resolve_vms(load.get("vms", scenario.known_names["vm"])),
                "via": list(self._addresses), "addresses": self._addresses, "start_ns": start_ns})
        await asyncio.sleep(duration_s)
        await pool.stop_load()
        end_ns = time.monotonic_ns()
        (self._directory / "inventory.json").write_text(json.dumps(
            {"start_ns": start_ns, "end_ns": end_ns, "clock_skew_ms": CLOCK_SKEW_MS,
             **describe_inventory(scenario)}))
        final = await self._repeat_request("GET", "/v1/vms", None, bool)
        (self._directory / "final.json").write_text(json.dumps({"time_ns": end_ns, **final}))

    async def _wait_for_status(self, description: str,
                               is_expected: Callable[[Table], bool]) -> Table:
        start_s = time.monotonic()
        status = await self._repeat_request("GET", "/v1/status", None, is_expected)
        print(f"{description} after {time.monotonic() - start_s:.1f} s", flush=True)
        return status

    async def _repeat_request(self, method: str, path: str, body: Table | None,
                              is_expected: Callable[[Table], bool]) -> Table:
        deadline_s = time.monotonic() + STAGE_TIMEOUT_S
        while True:
            address = random.choice(list(self._addresses.values()))
            exchange = await self._client.send_request(address, Exchange(method, path, body))
            if exchange.is_ok and is_expected(exchange.parse_body()):
                return exchange.parse_body()
            if time.monotonic() > deadline_s:
                raise LabError(f"{method} {path} had no expected result within {STAGE_TIMEOUT_S} s:"
                               f" {exchange.content.decode()[:1000] or exchange.failure}")
            await asyncio.sleep(0.5)
