"""A running lab with a blocking interface, for tests and benchmarks."""

import asyncio
import os
import subprocess
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any, TypeVar

from .console import Console
from .evidence import Evidence
from .http_client import Exchange
from .lab import open_lab
from .processes import get_program_path
from .runner import check_evidence
from .scenario_parser import parse_scenario
from .schema import Table

Result = TypeVar("Result")


def wait_until(get_value: Callable[[], Result], timeout_s: float = 60,
               description: str = "the condition") -> Result:
    """Returns the first true value of get_value()."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{description} did not hold within timeout_s={timeout_s}")
        time.sleep(0.1)
    return value


class LiveLab:
    """Construction returns at at_s = 0. The document's events and duration_s are ignored."""

    def __init__(self, document: Table, output_directory: Path,
                 console: Console = Console()) -> None:
        context = open_lab(parse_scenario(document), output_directory, console, is_interactive=True)
        self._exit_stack = AsyncExitStack()
        self._evidence: Evidence | None = None
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        try:
            self.lab = self.run_coroutine(self._exit_stack.enter_async_context(context))
        except BaseException:
            self._stop_thread()
            raise
        self.cluster = self.lab.cluster
        self.hosts = self.cluster.hosts

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """Runs `coroutine` on the lab's thread, the only one that may change `cluster`."""
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def inject(self, action: str, **arguments: object) -> Table:
        """Applies a scenario action now. A request's row includes `result` and `revision`."""
        return self.run_coroutine(self.lab.inject_event({"action": action, **arguments}))

    def resolve_selector(self, selector: str) -> list[str]:
        async def resolve() -> list[str]:
            return self.cluster.resolve_selectors([selector])
        return self.run_coroutine(resolve())

    def get_leader(self) -> str:
        return self.resolve_selector("leader")[0]

    def send_request(self, method: str, path: str, body: Table | None = None, via: str = "leader",
                     headers: dict[str, str] | None = None) -> Exchange:
        """Sends one request with the admin token to the first host of the selector `via`."""
        address = self.hosts[self.resolve_selector(via)[0]].api_address
        return self.run_coroutine(
            self.cluster.client.send_request(address, Exchange(method, path, body, headers)))

    def get_json(self, path: str, via: str = "leader", timeout_s: float = 60) -> Table:
        """Repeats a GET while the host is unreachable or has no quorum."""
        deadline_s = time.monotonic() + timeout_s
        while not (exchange := self.send_request("GET", path, via=via)).is_ok:
            if 400 <= exchange.status < 429 or time.monotonic() > deadline_s:
                raise RuntimeError(f"GET {path} via {via}: {exchange.get_outcome()}")
            time.sleep(0.1)
        return exchange.parse_body()

    def get_vms(self, via: str = "leader") -> dict[str, Table]:
        return {vm["name"]: vm for vm in self.get_json("/v1/vms", via)["vms"]}

    def get_hosts(self, via: str = "leader") -> dict[str, Table]:
        return {host["name"]: host for host in self.get_json("/v1/hosts", via)["hosts"]}

    def run_cli(self, *arguments: object,
                timeout_s: float = 120) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [str(get_program_path("qfence")), *map(str, arguments)], capture_output=True, text=True,
            env={**os.environ, "QFENCE_CONFIG": str(self.cluster.client_config_path)},
            timeout=timeout_s)

    def stop(self) -> Evidence:
        """Stops every process and checks the promises. Further calls return the same evidence."""
        if self._thread.is_alive():
            try:
                self.run_coroutine(self._exit_stack.aclose())
            finally:
                self._stop_thread()
        self._evidence = self._evidence or check_evidence(self.cluster.output_directory)
        return self._evidence

    def _stop_thread(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
