"""Prints when the restarted guests of each priority were ready, and a running VM's read latency."""

import argparse
import json
import tomllib
from collections import defaultdict
from operator import itemgetter
from pathlib import Path

from .report import print_distribution

TAIL_COUNT = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("observation", type=Path, help="the output of the step record_writes")
    parser.add_argument("inventory", type=Path, help="vms.toml of the prepared directory")
    parser.add_argument("latencies", type=Path, help="the output of the step probe_reads")
    parser.add_argument("--fault-time", type=float, required=True, help="Unix time of the fault")
    options = parser.parse_args()
    priorities = {vm["name"]: vm["priority"]
                  for vm in tomllib.loads(options.inventory.read_text())["vms"]}
    restarts = [writer for writer in json.loads(options.observation.read_text())["writers"]
                if writer["first_time"] > options.fault_time and writer["vm"] in priorities]
    ready_times = defaultdict(list)
    for writer in restarts:
        if writer["ready_time"]:
            ready_times[priorities[writer["vm"]]].append(writer["ready_time"])
    print(f"{sum(map(len, ready_times.values()))} of {len(restarts)} restarted guests were ready; "
          "seconds after the fault:")
    print_distribution("first write", (writer["first_time"] for writer in restarts),
                       options.fault_time)
    for priority, times in sorted(ready_times.items(), reverse=True):
        print_distribution(f"ready, priority {priority}", times, options.fault_time)
    print("the last guests of the top priority: host, first write, ready")
    top_writers = [writer for writer in restarts
                   if priorities[writer["vm"]] == max(ready_times, default=None)]
    for writer in sorted(top_writers, key=itemgetter("ready_time"), reverse=True)[:TAIL_COUNT]:
        print(f"  {writer['vm']:12} {writer['address']:16} "
              f"{writer['first_time'] - options.fault_time:6.1f} "
              f"{writer['ready_time'] - options.fault_time:6.1f}")
    end_time = max(map(max, ready_times.values()), default=float("inf"))
    reads = json.loads(options.latencies.read_text())
    print_distribution("read before the fault, ms",
                       (latency_ms for time, latency_ms in reads if time < options.fault_time))
    print_distribution("read until the last boot, ms", (
        latency_ms for time, latency_ms in reads if options.fault_time <= time < end_time))


if __name__ == "__main__":
    main()
