"""Controls the qfence-labnet proxies: one for the cluster links, and one for each storage shard."""

import asyncio
import json
from collections.abc import Iterable
from pathlib import Path

from .addresses import FIRST_STORAGE_PROXY_PORT, PEER_PORT, PEER_PROXY_PORT
from .host import Host
from .limits import count_cores
from .processes import get_program_path
from .schema import Table
from .service import Service

# A power loss is absent: the block service sees the connections of the killed VMs end.
_STORAGE_COMMANDS = ("partition", "hold_writes", "end", "heal")


class Network:
    def __init__(self, directory: Path, seed: int) -> None:
        self.proxies: list[Service] = []
        self._directory = directory
        self._seed = seed % 2**63

    async def start(self, hosts: list[Host], proxied_shard_addresses: list[str]) -> None:
        self._directory.mkdir()
        thread_count = max(1, min(count_cores() // 4, len(hosts) // 20, 8))
        self._start_proxy("cluster", thread_count, (
            {"name": host.name, "links": [
                {"proxy": f"{ip}:{PEER_PROXY_PORT}", "target": f"{ip}:{PEER_PORT}"}
                for ip in host.link_ips]} for host in hosts))
        for index, address in enumerate(proxied_shard_addresses):
            self._start_proxy(f"storage-{index}", 1, (
                {"name": host.name, "storage": [
                    {"proxy": get_storage_proxy_address(host, index), "target": address}]}
                for host in hosts))
        for proxy in self.proxies:
            await proxy.read_reply()

    async def send_command(self, command: str, **arguments: object) -> Table:
        """Returns the cluster proxy's reply once the command is in force everywhere."""
        proxies = self.proxies if command in _STORAGE_COMMANDS else self.proxies[:1]
        replies: list[Table] = await asyncio.gather(
            *(proxy.send_command({"command": command, **arguments}) for proxy in proxies))
        return replies[0]

    def _start_proxy(self, name: str, thread_count: int, hosts: Iterable[Table]) -> None:
        path = self._directory / f"{name}.json"
        path.write_text(json.dumps({"version": 1, "seed": self._seed, "thread_count": thread_count,
                                    "hosts": list(hosts)}))
        command = [get_program_path("qfence-labnet"), path]
        self.proxies.append(Service(command, path.with_suffix(".log")))


def get_storage_proxy_address(host: Host, shard_index: int) -> str:
    return f"{host.link_ips[0]}:{FIRST_STORAGE_PROXY_PORT + shard_index}"
