"""The processes and directories of one host."""

import asyncio
import os
import shutil
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

from .addresses import API_PORT
from .boot_load import BOOT_LOAD_DIRECTORY_NAME
from .hypervisor import Hypervisor
from .pending_leases import restore_pending_leases
from .processes import Process, get_program_path, send_signal, wait_for_state
from .scenario import HostSpec
from .usage import UsageMeter

# For the daemons and VMs of an oversubscribed lab. The network, the block service and the watchdogs
# stand in for hardware, so they get their CPU first; see journal/large-lab.md.
HOST_NICE_INCREMENT = 10


def list_watchdog_arguments(host_directory: Path) -> list[object]:
    return ["--host", host_directory.name, "--runtime-directory", host_directory / "run",
            "--state-directory", host_directory / "fence",
            "--lease-log", host_directory / "leases.csv",
            "--event-log", host_directory / "watchdog-events.jsonl"]


class Host:
    def __init__(self, spec: HostSpec, directory: Path, link_ips: list[str], hypervisor: Hypervisor,
                 handle_exit: Callable[["Host", Process], None]) -> None:
        """`handle_exit` is called when the daemon or the watchdog ends without Process.kill."""
        self.spec = spec
        self.name = spec.name
        self.directory = directory
        self.link_ips = link_ips
        self.api_address = f"{link_ips[0]}:{API_PORT}"
        self.config_path = directory / "qfenced.toml"
        self.state_directory = directory / "state"
        self.runtime_directory = directory / "run"
        self.event_log_path = directory / "qfenced-events.jsonl"
        self.lease_log_path = directory / "leases.csv"
        self.launch_cost_path = directory / "launch-ms"
        self.environment: dict[str, str] = {}
        self.daemon: Process | None = None
        self.watchdog: Process | None = None
        self.services: list[Process] = []
        self.leaving_daemon: Process | None = None  # Its exit powers the host off.
        self.has_had_disk_fault = False  # Its daemon may rightly refuse to start.
        self.daemon_meter = UsageMeter()
        self.watchdog_meter = UsageMeter()
        self._hypervisor = hypervisor
        self._handle_exit = handle_exit

    def get_processes(self, target: str = "host") -> list[Process]:
        """Returns the running processes of `target`: host, daemon or watchdog."""
        processes = {"daemon": [self.daemon], "watchdog": [self.watchdog],
                     "host": [self.daemon, self.watchdog, *self.services]}[target]
        return [process for process in processes if process and process.is_running]

    @property
    def is_member(self) -> bool:
        """False for a spare that was never added."""
        return not self.spec.is_spare or self.config_path.exists()

    @property
    def is_up(self) -> bool:
        return bool(self.get_processes("daemon") and self.get_processes("watchdog"))

    async def start(self) -> None:
        """Starts whatever is down."""
        nice_increment = HOST_NICE_INCREMENT if Process.shares_session else 0
        if not self.get_processes():  # A boot starts with an empty tmpfs.
            for path in self.runtime_directory.glob("grant-record-*"):
                path.unlink()
        if self.spec.launch_ms and not self.launch_cost_path.exists():
            self.set_launch_time(self.spec.launch_ms)
        if not self.get_processes("watchdog"):
            await self._hypervisor.start_host(self)
            self.watchdog = self._start_watchdog(nice_increment)
        if not self.get_processes("daemon"):
            self.daemon = self._start_program("qfenced", ["--config", self.config_path],
                                              nice_increment=nice_increment)

    def kill(self, target: str = "host") -> list[Process]:
        """Sends SIGKILL, and returns the processes to wait for."""
        self.sample_usage()
        processes = self.get_processes(target)
        self._signal_detached(target, signal.SIGKILL)
        for process in processes:
            process.kill()
        return processes

    def pause(self, target: str) -> Callable[[], None]:
        """Sends SIGSTOP, and returns the function that resumes the same processes."""
        processes = self.get_processes(target)
        for process in processes:
            process.pause(includes_group=target == "host")
        self._signal_detached(target, signal.SIGSTOP)

        def resume() -> None:
            for process in processes:
                process.resume(includes_group=target == "host")
            self._signal_detached(target, signal.SIGCONT)
        return resume

    def set_launch_time(self, launch_ms: int) -> None:
        """Overwrites the file in one write, since launches in progress read and lock it."""
        self.launch_cost_path.touch()
        with self.launch_cost_path.open("r+") as file:
            file.write(f"{launch_ms:010}")

    def sample_usage(self) -> None:
        self.daemon_meter.sample_process(self.daemon)
        self.watchdog_meter.sample_process(self.watchdog)

    async def save_state(self) -> None:
        """Takes a crash-consistent copy of the state directory, for "stale" and "rollback"."""
        for daemon in self.get_processes("daemon"):
            daemon.pause()
            await wait_for_state(daemon.pid, "TZX")
            shutil.copytree(self.state_directory, self.directory / "stale-state")
            daemon.resume()

    async def replace_state(self, disk: str) -> None:
        """`disk` is keep, empty, stale, rollback or corrupt. Precondition: the daemon is down."""
        if disk != "keep":
            await asyncio.to_thread(self._replace_state_files, disk)

    def _replace_state_files(self, disk: str) -> None:
        if disk == "corrupt":
            for path in filter(Path.is_file, self.state_directory.rglob("*")):
                content = bytearray(path.read_bytes())
                content[200::97] = bytes(byte ^ 0x5A for byte in content[200::97])
                path.write_bytes(content)
            return
        if disk == "rollback":  # Overwrites the files, so the daemon cannot detect the copy.
            for path in self.state_directory.iterdir():
                if not (self.directory / "stale-state" / path.name).exists():
                    path.unlink()
            shutil.copytree(self.directory / "stale-state", self.state_directory,
                            dirs_exist_ok=True)
            return
        shutil.rmtree(self.state_directory)
        if disk == "stale" and (self.directory / "stale-state").exists():
            shutil.copytree(self.directory / "stale-state", self.state_directory)
        else:
            self.state_directory.mkdir(mode=0o700)

    def _signal_detached(self, target: str, signal_number: int) -> None:
        for pid in self._hypervisor.list_detached_pids(self) if target == "host" else []:
            send_signal(pid, signal_number)

    def _start_watchdog(self, vm_nice_increment: int) -> Process:
        pending_log = os.memfd_create("pending-leases")
        arguments = [*self._hypervisor.get_watchdog_arguments(),
                     *list_watchdog_arguments(self.directory)]
        if self.spec.device_timeout_s:
            arguments += ["--device-timeout-s", self.spec.device_timeout_s]
        process = self._start_program("qfence-lab-watchdog", arguments, pending_log, {
            "QFENCE_PENDING_LEASE_LOG": "/proc/self/fd/1",
            "QFENCE_LAUNCH_COST_FILE": str(self.launch_cost_path),
            "QFENCE_BOOT_LOAD_DIRECTORY": str(self.directory.parents[1] / BOOT_LOAD_DIRECTORY_NAME),
            "QFENCE_VM_NICE_INCREMENT": str(vm_nice_increment)})
        process.exit_status.add_done_callback(
            lambda _: restore_pending_leases(pending_log, self.lease_log_path))
        return process

    def _start_program(self, name: str, arguments: Sequence[object], channel: int | None = None,
                       variables: dict[str, str] | None = None, nice_increment: int = 0) -> Process:
        process = Process([get_program_path(name), *arguments], self.directory / f"{name}.log",
                          self.environment | (variables or {}), channel, nice_increment)
        process.exit_status.add_done_callback(
            lambda _: None if process.is_exit_expected else self._handle_exit(self, process))
        return process
