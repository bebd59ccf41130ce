"""Prints where the surviving hosts of one run spent their time."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from qfence_lab.schema import Table

from .report import read_host_logs

# By the first prefix that matches a program's name.
PROGRAM_GROUPS = {"qemu": "QEMU", "qfence-libvirt": "supervisors", "qfence": "other qfence"}
MIN_LISTED_PERCENT = 0.4
LISTED_HOST_COUNT = 5


@dataclass
class Survivor:
    name: str
    samples: list[Table]
    launch_times: list[float]
    write_times: list[float]  # The first write of each VM that it started.

    @property
    def launch_rate(self) -> float:
        return len(self.write_times) / (max(self.write_times) - min(self.launch_times))

    def compute_cpu_shares(self, begin_time: float, end_time: float) -> dict[str, float]:
        """Returns percentages of the machine's CPU time, and the kB that it sent each second."""
        first, last = (min(self.samples, key=lambda sample: abs(float(sample["time"]) - time))
                       for time in (begin_time, end_time))
        cpu_ticks = {name: last["cpu"][name] - first["cpu"][name] for name in last["cpu"]}
        ticks = Counter({name: cpu_ticks[name] for name in ("idle", "iowait", "steal")})
        for program, count in last["programs"].items():
            group = next((group for prefix, group in PROGRAM_GROUPS.items()
                          if program.startswith(prefix)), program)
            ticks[group] += count - first["programs"].get(program, 0)
        sent_bytes = max(last["sent_bytes"][name] - count
                         for name, count in first["sent_bytes"].items() if name != "lo")
        return {name: 100 * count / (sum(cpu_ticks.values()) or 1) for name, count in ticks.items()
                } | {"sent kB/s": sent_bytes / 1000 / max(last["time"] - first["time"], 0.5)}

    def compute_launch_shares(self) -> dict[str, float]:
        return self.compute_cpu_shares(min(self.launch_times), max(self.write_times))


def read_survivor(directory: Path, fault_time: float, write_times: dict[str, float]) -> Survivor:
    launches = {event["vm"]: event["time"] for event in read_host_logs([directory], fault_time)[0]
                if event.get("stage") == "launch_requested" and event["vm"] in write_times}
    lines = (directory / "samples.jsonl").read_text().split("\n")[:-1]
    return Survivor(directory.name, list(map(json.loads, lines)), list(launches.values()),
                    [write_times[vm] for vm in launches])


def select_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[round(fraction * (len(ordered) - 1))]


def format_shares(shares: list[dict[str, float]]) -> str:
    means = {name: statistics.mean(host.get(name, 0) for host in shares)
             for name in set().union(*shares)}
    return ", ".join(f"{name} {means[name]:.1f}" for name in sorted(means, key=lambda n: -means[n])
                     if means[name] >= MIN_LISTED_PERCENT)


def print_phases(hosts: list[Survivor], fault_time: float) -> None:
    print("| seconds after the fault | half of the hosts | 90% | last |\n|---|---|---|---|")
    for phase, times in {"first launch requested": [min(host.launch_times) for host in hosts],
                         "last launch requested": [max(host.launch_times) for host in hosts],
                         "last first write": [max(host.write_times) for host in hosts]}.items():
        print(f"| {phase} |", *(f"{select_quantile(times, fraction) - fault_time:.1f} |"
                                for fraction in (0.5, 0.9, 1)))


def print_cpu_shares(hosts: list[Survivor], fault_time: float) -> None:
    launch_time = min(min(host.launch_times) for host in hosts)
    p90_time = select_quantile((max(host.write_times) for host in hosts), 0.9)
    waiting = {host.name: host.compute_cpu_shares(fault_time, launch_time) for host in hosts}
    print("\nCPU %, until the launches:", format_shares(list(waiting.values())))
    print("CPU %, each host's own launches:",
          format_shares([host.compute_launch_shares() for host in hosts]))
    print("CPU %, from then until 90% of the hosts were done:", format_shares(
        [host.compute_cpu_shares(max(host.write_times), p90_time) for host in hosts
         if max(host.write_times) < p90_time - 1]))
    for host in sorted(hosts, key=lambda host: max(host.write_times))[-LISTED_HOST_COUNT:]:
        print(f"{host.name}: {len(host.write_times)} starts, done at "
              f"{max(host.write_times) - fault_time:.1f} s; idle before "
              f"{waiting[host.name]['idle']:.0f}%;", format_shares([host.compute_launch_shares()]))
    rates = [host.launch_rate for host in hosts]
    correlation = statistics.correlation([shares["idle"] for shares in waiting.values()], rates)
    print(f"Correlation of a host's launch rate with its idle time before: {correlation:.2f}")
    print("With starts in proportion to each host's launch rate, all end after "
          f"{sum(len(host.write_times) for host in hosts) / sum(rates):.1f} s")


def compute_libvirt_limit(observation: Table, floor_time: float, start_count: int) -> float:
    """Returns the duration of start_count launches that are divided in proportion to each host's
    rate in the step launch_guests."""
    write_times = defaultdict(list)
    for row in observation["writers"]:
        if row["vm"] not in observation["placement"]:
            write_times[row["address"]].append(row["first_time"])
    return start_count / float(sum(
        len(times) / (max(times) - floor_time) for times in write_times.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("observation", type=Path, help="the output of the step record_writes")
    parser.add_argument("host_directories", type=Path, nargs="+", help="of the survivors")
    parser.add_argument("--fault-time", type=float, required=True)
    parser.add_argument("--floor-time", type=float, help="--begin-time of the step launch_guests")
    options = parser.parse_args()
    observation = json.loads(options.observation.read_text())
    write_times = {row["vm"]: row["first_time"] for row in observation["writers"]
                   if row["first_time"] > options.fault_time}
    survivors = [read_survivor(directory, options.fault_time, write_times)
                 for directory in options.host_directories]
    hosts = [host for host in survivors if host.write_times]
    print_phases(hosts, options.fault_time)
    print_cpu_shares(hosts, options.fault_time)
    if options.floor_time:
        limit_s = compute_libvirt_limit(observation, options.floor_time, len(write_times))
        duration_s = max(write_times.values()) - min(min(host.launch_times) for host in hosts)
        print(f"The launches took {duration_s:.1f} s: {duration_s / limit_s:.2f} times the limit "
              f"of {limit_s:.1f} s for libvirt alone")


if __name__ == "__main__":
    main()
