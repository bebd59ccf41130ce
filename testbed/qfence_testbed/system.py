"""Commands, waiting and the progress log."""

import os
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from qfence_lab.errors import LabError

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
# On a tmpfs in the testbed's mount namespace, so it disappears with the testbed.
RUNTIME_DIRECTORY = Path("/run/testbed")

Item = TypeVar("Item")
Result = TypeVar("Result")


class CommandError(LabError):
    """A command failed or timed out."""


def run_command(*arguments: object, input_data: bytes = b"", timeout_s: float = 300) -> str:
    """Returns the standard output."""
    command = list(map(str, arguments))
    try:
        result = subprocess.run(command, input=input_data, capture_output=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        raise CommandError(f"{' '.join(command)}: no result after timeout_s={timeout_s}") from None
    if result.returncode:
        output = (result.stdout + result.stderr).decode(errors="replace")[-3000:]
        raise CommandError(f"{' '.join(command)}: exit status {result.returncode}\n{output}")
    return result.stdout.decode(errors="replace")


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 300) -> None:
    """Polls `condition` until it is true. A CommandError counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        last_error = ""
        try:
            if condition():
                return
        except CommandError as error:
            last_error = f"; last error: {error}"
        if time.monotonic() > deadline:
            raise LabError(f"waited timeout_s={timeout_s} until {description}{last_error}")
        time.sleep(0.5)


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, items))


def log_progress(message: str) -> None:
    os.write(1, f"{time.strftime('%T')} {message}\n".encode())
