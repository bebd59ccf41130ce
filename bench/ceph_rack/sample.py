"""Prints this machine's CPU and network counters as JSON lines, twice a second."""

import argparse
import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 0.5
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def add_process_ticks(last_ticks: dict[str, int], program_ticks: Counter[str]) -> None:
    """Adds each process's CPU ticks since the previous call to the total of its program."""
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):  # The process has exited.
            head, _, tail = path.read_text().rpartition(")")
            ticks = sum(map(int, tail.split()[11:13]))
            program = head.partition("(")[2].partition("/")[0]
            program_ticks[program] += ticks - last_ticks.get(path.parent.name, 0)
            last_ticks[path.parent.name] = ticks


def read_sent_bytes() -> dict[str, int]:
    rows = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {interface.strip(): int(counters.split()[8]) for interface, _, counters in rows}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, required=True)
    end_time = time.time() + parser.parse_args().duration_s
    last_ticks: dict[str, int] = {}
    program_ticks: Counter[str] = Counter()
    while time.time() < end_time:
        add_process_ticks(last_ticks, program_ticks)
        cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:1 + len(CPU_FIELDS)])
        print(json.dumps({"time": time.time(), "cpu": dict(zip(CPU_FIELDS, cpu_ticks)),
                          "sent_bytes": read_sent_bytes(), "programs": +program_ticks}), flush=True)
        time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
