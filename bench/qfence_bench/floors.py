"""What this machine needs for the basic operations of a recovery, without a cluster."""

import asyncio
import csv
import multiprocessing
import os
import socket
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qfence_lab.addresses import Subnet
from qfence_lab.block_service import BlockService
from qfence_lab.errors import LabError
from qfence_lab.evidence import NS_PER_MS, NS_PER_S
from qfence_lab.limits import count_cores
from qfence_lab.processes import get_program_path

LAUNCH_TIMEOUT_S = 30


def measure_datagram_ms() -> float:
    """One loopback datagram, sent and received."""
    count = 10_000
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        endpoint.connect(endpoint.getsockname())
        start_ns = time.monotonic_ns()
        for _ in range(count):
            endpoint.send(b"x" * 64)
            endpoint.recv(64)
        return (time.monotonic_ns() - start_ns) / count / NS_PER_MS


def measure_sync_ms(directory: Path, writer_count: int, needed_count: int) -> float:
    """The median time until `needed_count` of `writer_count` concurrent fdatasyncs are done."""
    barrier = threading.Barrier(writer_count)

    def time_syncs(writer_index: int) -> list[int]:
        durations_ns = []
        with tempfile.TemporaryFile(dir=directory) as file:
            for _ in range(9):
                os.pwrite(file.fileno(), os.urandom(4096), 0)
                barrier.wait()
                start_ns = time.monotonic_ns()
                os.fdatasync(file)
                durations_ns.append(time.monotonic_ns() - start_ns)
        return durations_ns

    with ThreadPoolExecutor(writer_count) as pool:
        rounds = zip(*pool.map(time_syncs, range(writer_count)))
    return float(statistics.median(sorted(times)[needed_count - 1] for times in rounds) / NS_PER_MS)


def measure_launch_ms(directory: Path, vm_count: int, shard_count: int,
                      operation: str = "write") -> float:
    """The median time to launch stand-in VMs from all cores, until each has done `operation`."""
    async def launch_once() -> float:
        subnet = Subnet()
        with tempfile.TemporaryDirectory(dir=directory) as storage_directory:
            service = BlockService(Path(storage_directory), {"mode": "audit"},
                                   list(map(subnet.get_shard_address, range(shard_count))))
            try:
                await service.start_shards(range(shard_count))
                # In a recovery the disks exist, so the first epoch only creates them.
                return [_time_launches(service, Path(storage_directory), vm_count, epoch, operation)
                        for epoch in (1, 2)][1]
            finally:
                await service.kill_shards(range(shard_count))
                subnet.release()
    return statistics.median(asyncio.run(launch_once()) for _ in range(3))


def _time_launches(service: BlockService, directory: Path, vm_count: int, epoch: int,
                   operation: str) -> float:
    program = str(get_program_path("qfence-simvm"))
    commands = [[program, "--disk", disk, "--epoch", str(epoch), "--host", "floor",
                 "--server", service.addresses[service.get_shard_index(disk)]]
                for disk in (f"vm-{index}" for index in range(vm_count))]
    launcher_count = min(count_cores(), vm_count)
    barrier = multiprocessing.Barrier(launcher_count + 1, timeout=2 * LAUNCH_TIMEOUT_S)
    launchers = [multiprocessing.Process(target=_launch_vms, daemon=True,
                                         args=(commands[index::launcher_count], barrier))
                 for index in range(launcher_count)]
    for launcher in launchers:
        launcher.start()
    while barrier.n_waiting < launcher_count:
        time.sleep(0.01)
    start_ns = time.monotonic_ns()
    barrier.wait()
    try:
        return (_wait_for_rows(directory, vm_count, epoch, operation) - start_ns) / NS_PER_MS
    finally:
        barrier.wait()
        for launcher in launchers:
            launcher.join()


def _launch_vms(commands: list[list[str]], barrier: threading.Barrier) -> None:
    """The VMs exit when their control channel closes."""
    channel, vm_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
    actions = [(os.POSIX_SPAWN_DUP2, vm_channel.fileno(), descriptor) for descriptor in (0, 1)]
    barrier.wait()
    with channel:
        pids = [os.posix_spawn(command[0], command, {"LANG": "C"}, file_actions=actions)
                for command in commands]
        for _ in pids:
            channel.recv(1024)
        barrier.wait()
    for pid in pids:
        os.waitpid(pid, 0)


def _wait_for_rows(directory: Path, vm_count: int, epoch: int, operation: str) -> int:
    """Returns the time by which every VM had one row for `operation`."""
    deadline_ns = time.monotonic_ns() + LAUNCH_TIMEOUT_S * NS_PER_S
    while time.monotonic_ns() < deadline_ns:
        time.sleep(0.1)
        first_times_ns: dict[str, int] = {}
        for path in directory.glob("*/writes.csv"):
            for row in csv.DictReader(path.read_text().splitlines()):
                if row["op"] == operation and row["epoch"] == str(epoch):
                    first_times_ns.setdefault(row["disk"], int(row["time_ns"]))
        if len(first_times_ns) == vm_count:
            return max(first_times_ns.values())
    raise LabError(f"{vm_count} stand-in VMs did not start within {LAUNCH_TIMEOUT_S} s")
