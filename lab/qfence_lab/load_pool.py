"""Spreads open-loop load over worker processes, so that it never delays an event."""

import asyncio
import math
import sys
from pathlib import Path

from .limits import count_cores
from .schema import Table
from .service import Service

REQUESTS_PER_WORKER_S = 500


class LoadPool:
    def __init__(self, cluster_directory: Path, log_directory: Path) -> None:
        self.workers: list[Service] = []
        self._cluster_directory = cluster_directory
        self._log_directory = log_directory

    async def reserve_workers(self, rate_per_s: float) -> None:
        count = min(math.ceil(rate_per_s / REQUESTS_PER_WORKER_S), max(2, count_cores() // 2))
        first_index = len(self.workers)
        for index in range(first_index, count):
            prefix = self._log_directory / f"worker-{index}"
            self.workers.append(Service(
                [sys.executable, "-P", "-m", f"{__package__}.load_worker", self._cluster_directory,
                 prefix], prefix.with_suffix(".log"),
                {"PYTHONPATH": str(Path(__file__).parent.parent)}))
        for worker in self.workers[first_index:]:
            await worker.read_reply()

    async def connect_workers(self, addresses: list[str], rate_per_s: float) -> None:
        """Opens connections for 0.2 s of requests, which keeps handshakes out of the run."""
        worker_rate = min(rate_per_s, REQUESTS_PER_WORKER_S)
        addresses = addresses * min(math.ceil(0.2 * worker_rate / len(addresses)), 16)
        await asyncio.gather(*(worker.send_command({"command": "connect", "addresses": addresses})
                               for worker in self.workers))

    async def start_load(self, load: Table) -> None:
        await asyncio.gather(*(
            worker.send_command({**load, "worker_index": index, "worker_count": len(self.workers)})
            for index, worker in enumerate(self.workers)))

    async def stop_load(self) -> None:
        """Returns once every request is recorded. Those still in flight are `unknown`."""
        await asyncio.gather(*(worker.send_command({"command": "stop"}) for worker in self.workers))
