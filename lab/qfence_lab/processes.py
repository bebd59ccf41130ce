"""Child processes that cannot outlive the lab.

The kernel kills each child when the thread that started it ends, so only the thread that runs the
lab's event loop may create a Process.
"""

import asyncio
import ctypes
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import ClassVar

from .errors import LabError

_PR_SET_CHILD_SUBREAPER = 36
_adopting_lab_count = 0


def get_program_path(name: str) -> Path:
    directory = os.environ.get("QFENCE_BIN_DIRECTORY")
    if not directory:
        raise LabError("QFENCE_BIN_DIRECTORY is not set; use ./run lab or qfence lab")
    path = Path(directory).absolute() / name
    if not path.exists():
        raise LabError(f"{path} does not exist; run ./run build")
    return path


@contextmanager
def adopt_orphans() -> Iterator[None]:
    """Makes the VMs of a dead watchdog children of this process, so that it can reap them."""
    global _adopting_lab_count
    _adopting_lab_count += 1
    prctl = ctypes.CDLL(None).prctl
    prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    try:
        yield
    finally:
        _adopting_lab_count -= 1
        prctl(_PR_SET_CHILD_SUBREAPER, int(_adopting_lab_count > 0), 0, 0, 0)


def read_proc_file(pid: int, name: str) -> str:
    """Returns "" if the process is gone."""
    try:
        with open(f"/proc/{pid}/{name}", errors="replace") as file:
            return file.read()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def get_process_state(pid: int) -> str:
    """Returns the state letter of ps(1); "X" if the process is gone."""
    return read_proc_file(pid, "stat").rpartition(") ")[2][:1] or "X"


def send_signal(pid: int, signal_number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal_number)


async def wait_for_state(pid: int, states: str) -> None:
    while get_process_state(pid) not in states:
        await asyncio.sleep(0.001)


class Process:
    """A child that leads its own process group."""

    # With sched_autogroup_enabled, the kernel divides the CPU equally among sessions, and nice
    # values count only within one.
    shares_session: ClassVar[bool] = False

    def __init__(self, command: Sequence[object], log_path: Path,
                 environment: Mapping[str, str] | None = None, channel: int | None = None,
                 nice_increment: int = 0) -> None:
        """`channel` is a descriptor that becomes the child's standard input and output.

        With a `nice_increment`, the child cannot raise its priority, even as root.
        """
        options = ["--nice", str(nice_increment)] if nice_increment else []
        self.name = Path(str(command[0])).name
        self.log_path = log_path
        self.is_exit_expected = False
        self._pause_count = 0
        self._group_pause_count = 0
        self._frozen_children: set[int] = set()  # Stopped before the group was paused.
        with log_path.open("ab") as log:
            self._popen = subprocess.Popen(
                [get_program_path("qfence-lab-exec"), *options, *map(str, [os.getpid(), *command])],
                stdin=channel or subprocess.DEVNULL, stdout=channel or log, stderr=log,
                env={**os.environ, **environment} if environment else None,
                start_new_session=not self.shares_session,
                process_group=0 if self.shares_session else None)
        self.pid = self._popen.pid
        self._loop = asyncio.get_running_loop()
        self.exit_status: asyncio.Future[int] = self._loop.create_future()
        self._pidfd = os.pidfd_open(self.pid)
        self._loop.add_reader(self._pidfd, self._handle_exit)

    @property
    def is_running(self) -> bool:
        return not self.exit_status.done()

    def send_signal(self, signal_number: int, includes_group: bool = False) -> None:
        if self.is_running:
            send_signal(-self.pid if includes_group else self.pid, signal_number)

    def kill(self, signal_number: int = signal.SIGKILL) -> None:
        """Signals the whole process group, and marks the exit as expected."""
        self.is_exit_expected = True
        self.send_signal(signal_number, includes_group=True)

    def pause(self, includes_group: bool = False) -> None:
        """Pauses nest: each needs one resume with the same `includes_group`."""
        self._pause_count += 1
        self._group_pause_count += includes_group
        self.send_signal(signal.SIGSTOP)
        if includes_group and self._group_pause_count == 1:
            self._frozen_children = {pid for pid in self.list_children()
                                     if get_process_state(pid) == "T"}
            self.send_signal(signal.SIGSTOP, includes_group)

    def resume(self, includes_group: bool = False) -> None:
        self._pause_count -= 1
        self._group_pause_count -= includes_group
        if includes_group and not self._group_pause_count:
            for pid in set(self.list_children()) - self._frozen_children:
                send_signal(pid, signal.SIGCONT)
        if not self._pause_count:
            self.send_signal(signal.SIGCONT)

    def pin_threads(self, thread_name: str, cores: Sequence[int]) -> None:
        for thread_id in os.listdir(f"/proc/{self.pid}/task"):
            if read_proc_file(self.pid, f"task/{thread_id}/comm").strip() == thread_name:
                os.sched_setaffinity(int(thread_id), cores)

    def list_children(self) -> list[int]:
        text = read_proc_file(self.pid, f"task/{self.pid}/children") if self.is_running else ""
        return [int(pid) for pid in text.split()]

    async def wait_for_exit(self) -> int:
        """Waits for the process, and for the rest of its group, which is killed."""
        status = await asyncio.shield(self.exit_status)
        await asyncio.shield(self._group_reaper)
        return status

    def measure_usage(self) -> tuple[float, float, float] | None:
        """Returns (cpu_s, peak_rss_mib, rss_mib), if the process is alive."""
        status = read_proc_file(self.pid, "status") if self.is_running else ""
        if rss_kib := re.search(r"VmHWM:\s+(\d+) kB\nVmRSS:\s+(\d+)", status):
            # The clock id that clock_getcpuclockid(3) returns on Linux.
            cpu_s = time.clock_gettime(~self.pid << 3 | 2)
            return cpu_s, int(rss_kib[1]) / 1024, int(rss_kib[2]) / 1024
        return None

    def describe_exit(self) -> str:
        status = self.exit_status.result()
        cause = f"signal {signal.Signals(-status).name}" if status < 0 else f"status {status}"
        last_lines = self.log_path.read_text(errors="replace").strip().splitlines()[-3:]
        return f"{self.name} ended with {cause}; {self.log_path} ends: {' | '.join(last_lines)}"

    def _handle_exit(self) -> None:
        self._loop.remove_reader(self._pidfd)
        os.close(self._pidfd)
        send_signal(-self.pid, signal.SIGKILL)  # The unreaped leader still reserves the group id.
        self.exit_status.set_result(self._popen.wait())
        self._group_reaper = self._loop.create_task(self._reap_group())

    async def _reap_group(self) -> None:
        with suppress(ChildProcessError):
            while True:
                if os.waitpid(-self.pid, os.WNOHANG)[0] == 0:
                    await asyncio.sleep(0.001)
