"""Compares what a scenario needs with this machine's limits, before anything starts."""

import math
import os
import re
import resource
import shutil
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

from .scenario import Scenario

TASKS_PER_HOST = 7
MEMORY_MIB_PER_HOST = 8
MEMORY_MIB_PER_VM = 0.3
REPLICA_MIB_PER_VM = 0.001  # On each host.
DISK_MIB_PER_HOST = 2
DISK_MIB_PER_VM = 0.07
DISK_MIB_PER_WRITE = 2 * 90 / 2**20  # One row in the shard's log and one in writes.csv.


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def is_oversubscribed(voter_count: int) -> bool:
    """Whether a recovery saturates the CPU, so that the hosts must share it by thread priority."""
    return voter_count > 8 * count_cores()


def count_link_proxies(voter_count: int) -> int:
    """Processes, not threads: each gets its own descriptor limit and scheduling group."""
    return max(1, min(count_cores(), voter_count // 20), voter_count // 100)


def raise_soft_limits() -> None:
    for limit in (resource.RLIMIT_NOFILE, resource.RLIMIT_NPROC):
        hard_limit = resource.getrlimit(limit)[1]
        resource.setrlimit(limit, (hard_limit, hard_limit))


def list_exceeded_limits(scenario: Scenario, directory: Path) -> list[str]:
    """`directory` is on the file system that will hold the output."""
    return [f"{name} leaves {available:.0f} {unit}, but the scenario needs about {needed:.0f}"
            for name, unit, available, needed in _list_demands(scenario, directory)
            if needed > available]


def _list_demands(scenario: Scenario, directory: Path) -> Iterator[tuple[str, str, float, float]]:
    host_count, vm_count = len(scenario.voters), _count_runnable_vms(scenario)
    task_count = TASKS_PER_HOST * host_count + vm_count + 10 * scenario.shard_count + 20
    machine_task_count = int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])
    tasks = "processes and threads"
    for name in ("pid_max", "threads-max"):
        limit = int(Path("/proc/sys/kernel", name).read_text())
        yield f"kernel.{name}", tasks, limit - machine_task_count, task_count
    yield "RLIMIT_NPROC (ulimit -Hu)", tasks, _get_hard_limit(resource.RLIMIT_NPROC), task_count
    yield "the cgroup's pids.max", tasks, _get_cgroup_limit("pids.max", "pids.current"), task_count

    # The busiest process is the lab, a proxy or a shard of the block service.
    descriptor_count = 64 + max(
        4 * host_count, 16 * host_count * scenario.link_count / count_link_proxies(host_count),
        2.2 * vm_count / scenario.shard_count)
    yield ("RLIMIT_NOFILE (ulimit -Hn)", "open files", _get_hard_limit(resource.RLIMIT_NOFILE),
           descriptor_count)

    replica_mib = host_count * len(scenario.vms) * REPLICA_MIB_PER_VM
    memory_mib = MEMORY_MIB_PER_HOST * host_count + MEMORY_MIB_PER_VM * vm_count + replica_mib
    available_kib = re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0]
    yield "available memory", "MiB", int(available_kib) / 1024, memory_mib
    yield "the cgroup's memory.max", "MiB", _get_cgroup_limit("memory.max") / 2**20, memory_mib

    write_rate = sum(1000 / vm.fields["write_interval_ms"] for vm in scenario.vms[:vm_count])
    yield (f"the file system of {directory}", "MiB", shutil.disk_usage(directory).free / 2**20,
           DISK_MIB_PER_HOST * host_count + DISK_MIB_PER_VM * vm_count + replica_mib / 4
           + DISK_MIB_PER_WRITE * write_rate * scenario.duration_s)


def _count_runnable_vms(scenario: Scenario) -> int:
    """An upper bound: a queued VM has no process."""
    counts = []
    for key in ("memory_mib", "vcpus"):
        capacity = sum(getattr(host, key) for host in scenario.hosts)
        sizes = sorted(vm.fields[key] for vm in scenario.vms if vm.fields.get("enabled", True))
        counts.append(sum(total <= capacity for total in accumulate(sizes)))
    return int(min(counts))


def _get_hard_limit(limit: int) -> float:
    value = resource.getrlimit(limit)[1]
    return math.inf if value == resource.RLIM_INFINITY else value


def _get_cgroup_limit(limit_name: str, usage_name: str | None = None) -> float:
    """Returns the smallest remainder among this process's cgroup (v2) and its ancestors."""
    remainders = [math.inf]
    for name in re.findall(r"^0::/(.*)", Path("/proc/self/cgroup").read_text(), re.M):
        for group in (Path(name), *Path(name).parents):
            path = Path("/sys/fs/cgroup", group, limit_name)
            if path.exists() and (limit := path.read_text().strip()) != "max":
                usage = int(path.with_name(usage_name).read_text()) if usage_name else 0
                remainders.append(int(limit) - usage)
    return min(remainders)
