"""A helper process that exchanges lines with the lab on its standard input and output."""

import asyncio
import json
import socket
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from .errors import LabError
from .processes import Process
from .schema import Table


class Service(Process):
    def __init__(self, command: Sequence[object], log_path: Path,
                 environment: Mapping[str, str] | None = None) -> None:
        self._socket, child_socket = socket.socketpair()
        self._socket.setblocking(False)
        self._lock = asyncio.Lock()
        with child_socket:
            super().__init__(command, log_path, environment, child_socket.fileno())

    async def read_line(self) -> str:
        """Precondition: the process writes nothing more until it gets the next command."""
        line = b""
        with suppress(ConnectionError):
            while chunk := await self._loop.sock_recv(self._socket, 65536):
                line += chunk
                if line.endswith(b"\n"):
                    return line.decode()
        await self.wait_for_exit()
        raise LabError(self.describe_exit())

    async def read_reply(self) -> Table:
        reply: Table = json.loads(await self.read_line())
        if not reply.pop("ok"):
            raise LabError(f"{self.name}: {reply['error']}")
        return reply

    async def send_command(self, command: Table) -> Table:
        """A cancelled caller does not interrupt the exchange, so replies stay in step."""
        return await asyncio.shield(self._exchange(command))

    async def stop(self) -> None:
        self.kill()
        await self.wait_for_exit()
        async with self._lock:
            self._socket.close()

    async def _exchange(self, command: Table) -> Table:
        async with self._lock:
            with suppress(ConnectionError):
                await self._loop.sock_sendall(self._socket, json.dumps(command).encode() + b"\n")
            return await self.read_reply()
