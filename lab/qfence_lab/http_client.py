"""An asynchronous HTTPS client that sends each request once and knows whether it was sent."""

import asyncio
import json
import re
import ssl
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

from .schema import Table

DEFAULT_TIMEOUT_S = 20.0
# A handshake costs as much CPU as 25 requests, so pools that grew without a limit on the rate
# would turn a short stall of the cluster into an overload of the client (journal/lab.md).
HANDSHAKE_INTERVAL_S = 0.02
# Below the server's idle timeout, so that a request never races with the server's close.
MAX_IDLE_S = 20.0
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)")


@dataclass(slots=True)
class Exchange:
    """One request and its outcome. `status` is 0 if no response arrived."""

    method: str
    path: str
    request_body: Table | None = None
    headers: dict[str, str] | None = None
    dispatch_ns: int | None = None  # When it acquired an idle connection or began to connect.
    is_sent: bool = False
    status: int = 0
    content: bytes = b""
    failure: str = "the lab stopped"

    @property
    def is_ok(self) -> bool:
        return 200 <= self.status < 300

    def parse_body(self) -> Table:
        return cast(Table, json.loads(self.content))

    def get_outcome(self) -> Table:
        """Returns `result`, `revision` and, after a failure, `error` and `message`."""
        body = self.parse_body() if self.content.startswith(b"{") else {}
        if self.is_ok:
            return {"result": "ok", "revision": body.get("revision")}
        error = body.get("error", {})
        is_refused = not self.is_sent or error.get("outcome") == "refused"
        return {"result": "refused" if is_refused else "unknown", "revision": None,
                "error": error.get("code", "no_response" if self.is_sent else "not_sent"),
                "message": error.get("message", self.failure)}


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.is_reusable = True
        self.last_use_s = time.monotonic()
        self._buffer = bytearray()
        self._response: asyncio.Future[tuple[int, bytes]] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.is_reusable = False
        if self._response and not self._response.done():
            self._response.set_exception(ConnectionError("the connection was lost"))

    def eof_received(self) -> None:
        self.is_reusable = False

    def send_request(self, request: bytes) -> asyncio.Future[tuple[int, bytes]]:
        self._response = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        return self._response

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        body_offset = self._buffer.find(b"\r\n\r\n") + 4
        if body_offset < 4:
            return
        header = self._buffer[:body_offset].lower()
        length = _CONTENT_LENGTH.search(header)
        if length and len(self._buffer) < body_offset + int(length[1]):
            return
        self.is_reusable = length is not None and b"\r\nconnection: close" not in header
        if self._response and not self._response.done():
            self._response.set_result((int(header[9:12]), bytes(self._buffer[body_offset:])))
        self._buffer.clear()


@dataclass
class _Pool:
    idle: list[_Connection] = field(default_factory=list)
    busy_count: int = 0
    waiting_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    release_event: asyncio.Event = field(default_factory=asyncio.Event)


class HttpClient:
    """Keeps a pool of connections to each address, with one request in flight on each."""

    def __init__(self, cluster_directory: Path) -> None:
        self._context = ssl.create_default_context(cafile=cluster_directory / "ca.pem")
        self._token = (cluster_directory / "admin.token").read_text().strip()
        self._pools: dict[str, _Pool] = defaultdict(_Pool)
        self._next_handshake_s = 0.0

    async def send_request(self, address: str, exchange: Exchange,
                           timeout_s: float = DEFAULT_TIMEOUT_S) -> Exchange:
        """Fills in and returns `exchange`, which is also accurate after a cancellation."""
        try:
            async with asyncio.timeout(timeout_s):
                connection = await self._acquire_connection(address, exchange)
                await self._exchange(address, connection, exchange)
        except OSError as error:
            exchange.failure = str(error) or f"no response within {timeout_s} s"
        return exchange

    async def add_connection(self, address: str) -> None:
        with suppress(OSError):
            self._pools[address].idle.append(await self._connect(address))

    def close(self) -> None:
        for pool in self._pools.values():
            while pool.idle:
                pool.idle.pop().transport.abort()

    async def _acquire_connection(self, address: str, exchange: Exchange) -> _Connection:
        if connection := self._take_idle_connection(address):
            return connection
        pool = self._pools[address]
        async with pool.waiting_lock:
            while not (connection := self._take_idle_connection(address)):
                delay_s = self._next_handshake_s - time.monotonic()
                if delay_s <= 0 or not pool.busy_count:
                    # Otherwise each request to a dead host would delay the pools of the others.
                    if pool.busy_count:
                        self._next_handshake_s = time.monotonic() + HANDSHAKE_INTERVAL_S
                    exchange.dispatch_ns = time.monotonic_ns()
                    return await self._connect(address)
                pool.release_event.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(delay_s):
                        await pool.release_event.wait()
            return connection

    def _take_idle_connection(self, address: str) -> _Connection | None:
        idle = self._pools[address].idle
        while idle:
            connection = idle.pop()
            if connection.is_reusable and time.monotonic() - connection.last_use_s < MAX_IDLE_S:
                return connection
            connection.transport.abort()
        return None

    async def _connect(self, address: str) -> _Connection:
        ip, _, port = address.rpartition(":")
        _, connection = await asyncio.get_running_loop().create_connection(
            _Connection, ip, int(port), ssl=self._context)
        if not connection.is_reusable:
            raise ConnectionError("the server closed the connection")
        return connection

    async def _exchange(self, address: str, connection: _Connection, exchange: Exchange) -> None:
        body = "" if exchange.request_body is None else json.dumps(exchange.request_body)
        headers = {"Host": address, "Authorization": f"Bearer {self._token}",
                   "Content-Type": "application/json", "Content-Length": len(body),
                   **(exchange.headers or {})}
        header_text = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        request = f"{exchange.method} {exchange.path} HTTP/1.1\r\n{header_text}\r\n{body}"
        exchange.dispatch_ns = exchange.dispatch_ns or time.monotonic_ns()
        exchange.is_sent = True
        pool = self._pools[address]
        pool.busy_count += 1
        try:
            exchange.status, exchange.content = await connection.send_request(request.encode())
        finally:
            pool.busy_count -= 1
            pool.release_event.set()
            if exchange.status and connection.is_reusable:
                connection.last_use_s = time.monotonic()
                pool.idle.append(connection)
            else:
                connection.transport.abort()
