"""Prints the CPU time of this machine and of its daemons' threads as JSON lines."""

import argparse
import json
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from ceph_rack.sample import CPU_FIELDS, read_sent_bytes

INTERVAL_S = 0.25
NODE_THREAD = "qfenced"


def find_programs(work_directory: Path) -> dict[Path, str]:
    """Returns the /proc directory and the host or shard of each daemon and block service."""
    return {Path("/proc", path.read_text().strip()): path.parent.name
            for pattern in ("cluster/hosts/*/qfenced.pid", "storage/*/qfence-blockd.pid")
            for path in work_directory.glob(pattern)}


def read_thread_times(programs: dict[Path, str], names: dict[Path, str],
                      times_ms: dict[Path, tuple[str, str, int, int]]) -> None:
    """Stores each thread's owner, name, time on a CPU and time in a run queue."""
    for process, owner in programs.items():
        with suppress(OSError):  # The thread has exited.
            for thread in (process / "task").iterdir():
                if thread not in names:
                    names[thread] = (thread / "comm").read_text().strip()
                running_ns, waiting_ns, _ = map(int, (thread / "schedstat").read_text().split())
                times_ms[thread] = owner, names[thread], running_ns // 10**6, waiting_ns // 10**6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--duration-s", type=float, required=True)
    options = parser.parse_args()
    end_time = time.time() + options.duration_s
    programs = find_programs(options.work_directory)
    names: dict[Path, str] = {}
    times_ms: dict[Path, tuple[str, str, int, int]] = {}
    while time.time() < end_time:
        read_thread_times(programs, names, times_ms)
        totals: dict[str, list[int]] = defaultdict(lambda: [0, 0])
        for _, name, running_ms, waiting_ms in times_ms.values():
            totals[name][0] += running_ms
            totals[name][1] += waiting_ms
        cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:1 + len(CPU_FIELDS)])
        row = {
            "time": time.time(), "cpu": dict(zip(CPU_FIELDS, cpu_ticks)),
            "sent_bytes": read_sent_bytes(), "threads": totals,
            "node_threads": {owner: times for thread, (owner, name, *times) in times_ms.items()
                             if name == NODE_THREAD and thread.name == thread.parents[1].name}}
        print(json.dumps(row, separators=(",", ":")), flush=True)
        time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
