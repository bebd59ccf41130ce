"""The linearizable read at the end of a run, from whichever host has a quorum."""

import asyncio
import itertools
import time

from .cluster import Cluster
from .host import Host
from .http_client import Exchange
from .tasks import TaskSet

READ_TIMEOUT_S = 1.7
MAX_READ_TIMEOUT_S = 20.0
MAX_READ_COUNT = 16


async def read_final_state(cluster: Cluster) -> tuple[int, Exchange] | None:
    """Returns the invocation time and the exchange of the first read that succeeds."""
    running = [host for host in cluster.hosts.values() if host.get_processes("daemon")]
    if not running:
        return None
    candidates = [cluster.leader_tracker.find_leader(),
                  *cluster.random.sample(running, k=len(running))]
    result: asyncio.Future[tuple[int, Exchange]] = asyncio.get_running_loop().create_future()

    async def read_from(host: Host) -> None:
        invoke_ns = time.monotonic_ns()
        exchange = await cluster.client.send_request(host.api_address, Exchange("GET", "/v1/vms"))
        if exchange.is_ok and not result.done():
            result.set_result((invoke_ns, exchange))

    reads = TaskSet()
    # A follower's read takes two round trips.
    timeout_s = min(READ_TIMEOUT_S + 4 * sum(cluster.network.added_delays_s.values()),
                    MAX_READ_TIMEOUT_S)
    for host in itertools.islice(itertools.cycle(candidates), MAX_READ_COUNT):
        if result.done():
            break
        reads.start_task(read_from(host))
        await asyncio.wait([result], timeout=timeout_s / MAX_READ_COUNT)
    await reads.stop()
    return result.result() if result.done() else None
