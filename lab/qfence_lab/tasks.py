"""Helpers for asyncio."""

import asyncio
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


async def sleep_until(time_ns: int) -> None:
    while (remaining_ns := time_ns - time.monotonic_ns()) > 0:
        await asyncio.sleep(remaining_ns / 1e9)


class TaskSet:
    """Background tasks. The first exception of any of them is raised by `stop`."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._error: BaseException | None = None

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._handle_done)
        return task

    async def stop(self, timeout_s: float | None = 0) -> None:
        """Waits up to `timeout_s` for the tasks, then cancels the rest. None cancels no task."""
        while timeout_s is None and self._tasks:  # More can start during the wait.
            await asyncio.wait(self._tasks)
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=timeout_s)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        error, self._error = self._error, None
        if error:
            raise error

    def _handle_done(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            self._error = self._error or task.exception()
