"""A process that generates its share of the open-loop load. LoadPool starts and commands it."""

import asyncio
import gc
import itertools
import json
import random
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from .http_client import Exchange, HttpClient
from .json_lines import append_row
from .operator_client import send_vm_request
from .schema import Table
from .tasks import TaskSet, sleep_until

DRAIN_TIMEOUT_S = 0.25


def generate_arrivals(load: Table) -> Iterator[Table]:
    """Yields one arrival at a random instant of each 1 / rate_per_s interval."""
    generator = random.Random(f"arrivals {load['seed']}")
    for index in itertools.count():
        offset_s = (index + generator.random()) / load["rate_per_s"]
        if offset_s >= load.get("for_s", float("inf")):
            return
        yield {"via": generator.choice(load["via"]),
               "scheduled_ns": load["start_ns"] + int(offset_s * 1e9)}


def generate_requests(load: Table) -> Iterator[Table]:
    generator = random.Random(f"requests {load['seed']}")
    vms = generator.sample(load["vms"], k=len(load["vms"]))
    vm_weights = list(itertools.accumulate(
        rank ** -load["zipf"] for rank in range(1, len(vms) + 1)))
    operations = list(load["mix"])
    operation_weights = list(itertools.accumulate(load["mix"].values()))
    for arrival in generate_arrivals(load):
        yield {**arrival, "op": generator.choices(operations, cum_weights=operation_weights)[0],
               "vm": generator.choices(vms, cum_weights=vm_weights)[0], "to": None}


class LoadWorker:
    def __init__(self, cluster_directory: Path, log_prefix: str) -> None:
        self._client = HttpClient(cluster_directory)
        self._request_log = Path(f"{log_prefix}-requests.jsonl")
        self._poll_log = Path(f"{log_prefix}-polls.jsonl")
        self._generators = TaskSet()
        self._requests = TaskSet()

    async def serve_commands(self) -> None:
        reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=0), limit=2**26)
        writer.write(b'{"ok":true}\n')
        while line := await reader.readline():
            command = json.loads(line)
            if command["command"] == "stop":
                await self._generators.stop()
                await self._requests.stop(DRAIN_TIMEOUT_S)
            elif command["command"] == "connect":
                await asyncio.gather(*map(self._client.add_connection, command["addresses"]))
            else:
                self._generators.start_task(self._generate_load(command))
            writer.write(b'{"ok":true}\n')

    async def _generate_load(self, load: Table) -> None:
        is_poll = load["command"] == "poll"
        # Every worker draws the whole sequence, so it does not depend on the number of workers.
        sequence = generate_arrivals(load) if is_poll else generate_requests(load)
        for fields in itertools.islice(sequence, load["worker_index"], None, load["worker_count"]):
            await sleep_until(fields["scheduled_ns"])
            address = load["addresses"][fields["via"]]
            self._requests.start_task(
                self._poll(address, load["path"], fields) if is_poll
                else send_vm_request(self._client, address, self._request_log, fields))
            if time.monotonic_ns() - fields["scheduled_ns"] > 100_000_000:
                await asyncio.sleep(0)  # A worker that cannot keep up must still read responses.

    async def _poll(self, address: str, path: str, fields: Table) -> None:
        invoke_ns = time.monotonic_ns()
        exchange = await self._client.send_request(address, Exchange("GET", path))
        row = {"invoke_ns": invoke_ns, "complete_ns": time.monotonic_ns(), **fields, "path": path,
               "status": exchange.status}
        if exchange.is_ok and path.startswith("/v1/vms/"):
            body = exchange.parse_body()
            row |= {key: body[key] for key in ("revision", "stale", "vm")}
        append_row(self._poll_log, row)


if __name__ == "__main__":
    gc.freeze()  # Keeps full collections, which delay requests, short.
    asyncio.run(LoadWorker(Path(sys.argv[1]), sys.argv[2]).serve_commands())
