"""Controls the shards of qfence-blockd."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from .processes import get_program_path, wait_for_state
from .schema import Table
from .service import Service

IDLE_TIMEOUT_S = 1  # An overloaded shard never sleeps.


class BlockService:
    def __init__(self, directory: Path, options: Table, addresses: list[str]) -> None:
        self.addresses = addresses
        self.shards: dict[int, Service] = {}
        self._directory = directory
        self._arguments = [f"--{key.replace('_', '-')}={value}" for key, value in options.items()
                           if key != "shard_count"]

    async def start_shards(self, indexes: Iterable[int]) -> None:
        """Skips the shards that are running."""
        stopped_indexes = [index for index in indexes if index not in self.shards]
        for index in stopped_indexes:
            directory = self._directory / f"shard-{index}"
            directory.mkdir(parents=True, exist_ok=True)
            self.shards[index] = Service(
                [get_program_path("qfence-blockd"), "--directory", directory, *self._arguments,
                 "--listen", self.addresses[index], "--disk-size-mib", 1, "--log-max-mib", 0,
                 "--slots-in-audit-mode"],
                directory / "blockd.log")
        for index in stopped_indexes:
            await self.shards[index].read_line()

    async def kill_shards(self, indexes: Iterable[int]) -> None:
        """SIGKILL loses no row of an acknowledged write."""
        for index in set(indexes) & set(self.shards):
            await self.shards[index].stop()
            del self.shards[index]

    async def wait_for_received_writes(self) -> None:
        """Returns once each thread has slept, and so has applied what it had received before."""
        with suppress(TimeoutError):
            async with asyncio.timeout(IDLE_TIMEOUT_S):
                await asyncio.gather(*(
                    wait_for_state(int(task.name), "SZX") for shard in self.shards.values()
                    for task in Path(f"/proc/{shard.pid}/task").glob("*")))

    def get_image_path(self, disk: str) -> Path:
        return self._directory / f"shard-{self.get_shard_index(disk)}" / "disks" / f"{disk}.img"

    def get_shard_index(self, disk: str) -> int:
        """FNV-1a, as in nbd::choose_shard."""
        digest = 0x811C9DC5
        for byte in disk.encode():
            digest = (digest ^ byte) * 0x01000193 & 0xFFFFFFFF
        return digest % len(self.addresses)
