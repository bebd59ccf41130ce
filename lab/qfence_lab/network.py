"""Controls the qfence-labnet proxies of the cluster links and of the storage shards."""

import asyncio
import json
import os
import random
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from pathlib import Path

from .addresses import FIRST_STORAGE_PROXY_PORT, PEER_PORT, PEER_PROXY_PORT
from .connections import find_connections, list_open_files
from .host import Host
from .limits import count_link_proxies
from .processes import Process, get_program_path
from .schema import Table
from .service import Service

# Other commands reach the storage proxies only with includes_storage. After a power_off without
# it, the block service sees the connections of the killed VMs end.
_STORAGE_COMMANDS = ("partition", "hold_writes", "end", "heal", "report_exits", "power_on")


class Network:
    def __init__(self, directory: Path, seed: int) -> None:
        self.link_proxies: list[Service] = []
        self.storage_proxies: list[Service] = []
        self.added_delays_s: dict[int, float] = {}  # One way, for each active fault id.
        self._directory = directory
        self._random = random.Random(seed)

    async def start(self, hosts: list[Host], proxied_shard_addresses: list[str]) -> None:
        self._directory.mkdir()
        proxy_count = count_link_proxies(len(hosts))
        for index in range(proxy_count):
            self.link_proxies.append(self._start_proxy(f"links-{index}", (
                {"name": host.name, "links": _list_links(host, host_index % proxy_count == index)}
                for host_index, host in enumerate(hosts))))
        for index, address in enumerate(proxied_shard_addresses):
            self.storage_proxies.append(self._start_proxy(f"storage-{index}", (
                {"name": host.name, "storage": [
                    {"proxy": get_storage_proxy_address(host, index), "target": address}]}
                for host in hosts)))
        for proxy in self.link_proxies + self.storage_proxies:
            await proxy.read_reply()
        if Process.shares_session:
            await self._pin_datagram_threads()

    async def send_command(self, command: str, **arguments: object) -> Table:
        """Returns once the command is in force everywhere, with the sums of the replies' counts."""
        includes_storage = command in _STORAGE_COMMANDS or arguments.get("includes_storage")
        proxies = self.link_proxies + (self.storage_proxies if includes_storage else [])
        replies: list[Table] = await asyncio.gather(
            *(proxy.send_command({"command": command, **arguments}) for proxy in proxies))
        return {key: sum(reply[key] for reply in replies) for key in replies[0]}

    @asynccontextmanager
    async def report_vm_exits(self, pids: Iterable[int]) -> AsyncIterator[None]:
        """The body ends the VMs `pids`. A paused watchdog would keep their connections open."""
        open_files = list_open_files(pids) if self.storage_proxies else set()
        yield
        if open_files:
            # The kernel can take seconds to list the sockets of a busy machine.
            connections = await asyncio.to_thread(find_connections, open_files)
            await self.send_command("report_exits", connections=connections)

    async def _pin_datagram_threads(self) -> None:
        """On a saturated machine, wakeups would otherwise gather these threads on a few cores."""
        await self.send_command("get_statistics")  # Each thread has then set its name.
        cores = sorted(os.sched_getaffinity(0))
        for index, proxy in enumerate(self.link_proxies):
            proxy.pin_threads("labnet-datagram", cores[index % len(cores)::len(self.link_proxies)])

    def _start_proxy(self, name: str, hosts: Iterable[Table]) -> Service:
        path = self._directory / f"{name}.json"
        path.write_text(json.dumps({"version": 1, "seed": self._random.getrandbits(63),
                                    "thread_count": 1, "hosts": list(hosts)}))
        return Service([get_program_path("qfence-labnet"), path], path.with_suffix(".log"))


def _list_links(host: Host, is_receiver: bool) -> list[Table]:
    """Each proxy identifies every sender, and forwards to its own share of the receivers."""
    return [{"target": f"{ip}:{PEER_PORT}",
             **({"proxy": f"{ip}:{PEER_PROXY_PORT}"} if is_receiver else {})}
            for ip in host.link_ips]


def get_storage_proxy_address(host: Host, shard_index: int) -> str:
    return f"{host.link_ips[0]}:{FIRST_STORAGE_PROXY_PORT + shard_index}"
