"""Merges the machines' logs, checks the promises, and prints where the time went."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from qfence_lab.checker.history import History
from qfence_lab.checker.outages import Outage, find_outages
from qfence_lab.checker.summary import compute_summary
from qfence_lab.evidence import NS_PER_S, Evidence
from qfence_lab.json_lines import parse_rows
from qfence_lab.machines.collection import merge_log_archives
from qfence_lab.percentiles import compute_percentiles
from qfence_lab.schema import Table

LISTED_RACK_COUNT = 3
MIN_LISTED_PERCENT = 0.4


def write_faults(evidence: Evidence, options: argparse.Namespace) -> list[str]:
    """Returns the hosts that were cut off."""
    racks = {f"r{index + 1}" for index in options.cut_machines}
    hosts = [name for name, host in evidence.hosts.items() if host["rack"] in racks]
    rows: list[tuple[Table, list[int]]] = [
        ({"action": "partition", "hosts": hosts, "storage": True}, options.cut_times),
        ({"action": "heal"}, options.heal_times)]
    (evidence.directory / "faults.jsonl").write_text("".join(
        json.dumps({**row, "event_index": index, "at_s": evidence.get_offset_s(times[0]),
                    "begin_ns": times[0], "applied_ns": times[1]}) + "\n"
        for index, (row, times) in enumerate(rows)))
    return hosts


def print_row(name: str, durations_ns: Iterable[int]) -> None:
    values_s = [duration_ns / NS_PER_S for duration_ns in durations_ns]
    if percentiles := compute_percentiles(values_s):
        print(f"| {name} | {len(values_s)} |",
              *(f"{percentiles[key]:.2f} |" for key in ("p50", "p90", "p99", "max")))


def print_header(title: str) -> None:
    print(f"\n| {title} | count | half | 90% | 99% | last |\n|---|---|---|---|---|---|")


def print_recovery(history: History, outages: list[Outage], fault_ns: int) -> None:
    evidence = history.evidence
    launch_times = {(row["vm"], row["epoch"]): row["time_ns"] for row in reversed(evidence.stages)
                    if row["stage"] == "launch_requested"}
    start_times = {(row.vm, row.epoch): row.time_ns for row in reversed(evidence.placements)}
    phases: dict[str, list[tuple[int, int]]] = defaultdict(list)
    write_times: dict[str, list[int]] = defaultdict(list)
    for outage in outages:
        if not (new := outage.new):
            continue
        times = {f"{event.capitalize()}, committed": min(
            (time_ns for time_ns in history.get_event_times(outage.old.host, event)
             if time_ns > fault_ns), default=None) for event in ("revoked", "fenced")}
        times = {"Lease deadline": outage.deadline_ns, **times,
                 "Start committed": start_times.get((new.disk, new.epoch)),
                 "Launch requested": launch_times.get((new.disk, new.epoch)),
                 "First write": new.write_times_ns[0]}
        for name, time_ns in times.items():
            if time_ns:
                phases[name].append((time_ns, outage.deadline_ns))
        write_times[evidence.hosts[new.host]["rack"]].append(new.write_times_ns[0] - fault_ns)
    print_header("Seconds after the fault began, by VM")
    for name, pairs in phases.items():
        print_row(name, (time_ns - fault_ns for time_ns, _ in pairs))
    for rack in sorted(write_times, key=lambda rack: max(write_times[rack]))[-LISTED_RACK_COUNT:]:
        print_row(f"First write in the slow rack {rack}", write_times[rack])
    print_header("Seconds after its host's lease deadline, by VM")
    for name, pairs in list(phases.items())[1:]:
        print_row(name, (time_ns - deadline_ns for time_ns, deadline_ns in pairs))


def print_rejoin(history: History, hosts: list[str], heal_ns: int) -> None:
    print_header(f"Seconds after the heal began, of {len(hosts)} hosts")
    for name, host_times in {
            "Joined": [history.get_event_times(host, "joined") for host in hosts],
            "First lease": [[row.time_ns for row in history.evidence.leases[host]]
                            for host in hosts]}.items():
        times = (min((time_ns for time_ns in all_times if time_ns > heal_ns), default=0)
                 for all_times in host_times)
        print_row(name, (time_ns - heal_ns for time_ns in times if time_ns))


def print_requests(evidence: Evidence, cut_hosts: set[str], periods: Table) -> None:
    print_header("Seconds for an acknowledged request to a healthy host")
    for name, (begin_ns, end_ns) in periods.items():
        rows = [row for row in evidence.requests
                if begin_ns <= row["invoke_ns"] < end_ns and row["via"] not in cut_hosts]
        failures = Counter(row.get("error") or row["result"]
                           for row in rows if row["result"] != "ok")
        print_row(f"{name}; failures: {dict(failures)}",
                  (row["complete_ns"] - row["invoke_ns"] for row in rows if row["result"] == "ok"))


def compute_usage(samples: list[Table], begin_ns: int, end_ns: int, leader: str) -> Table:
    """Percentages are of the machine; those of the leader's node thread are of one core."""
    first, last = (min(samples, key=lambda sample: abs(float(sample["time"]) - time_ns / NS_PER_S))
                   for time_ns in (begin_ns, end_ns))
    ticks = {name: last["cpu"][name] - first["cpu"][name] for name in last["cpu"]}
    total_ms = 10 * sum(ticks.values()) or 1
    duration_s = last["time"] - first["time"] or 1
    usage = {name: 1000 * ticks[name] / total_ms for name in ("idle", "iowait", "steal")}
    for name, (running_ms, _) in last["threads"].items():
        usage[f"thread {name}"] = 100 * (running_ms - first["threads"].get(name, [0])[0]) / total_ms
    usage["sent kB/s"] = max(count - first["sent_bytes"][name] for name, count
                             in last["sent_bytes"].items() if name != "lo") / 1000 / duration_s
    for index, name in enumerate(("leader running", "leader runnable")):
        if leader in last["node_threads"]:
            usage[name] = (last["node_threads"][leader][index]
                           - first["node_threads"][leader][index]) / 10 / duration_s
    return usage


def format_usage(usages: list[Table]) -> str:
    means = {name: statistics.mean(usage.get(name, 0) for usage in usages)
             for name in set().union(*usages)}
    return ", ".join(f"{name} {means[name]:.1f}" for name in sorted(means)
                     if means[name] >= MIN_LISTED_PERCENT)


def print_usage(evidence: Evidence, cut_hosts: set[str], periods: Table) -> None:
    machines = [samples for path in evidence.directory.glob("work/*-samples.jsonl")
                if (samples := list(parse_rows(path.read_bytes())))]
    elections = [row for row in evidence.host_events if row["event"] == "elected"]
    print("\nCPU time in % of a machine, and the leader's node thread in % of a core:")
    for name, (begin_ns, end_ns) in periods.items():
        leader = [row["host"] for row in elections if row["time_ns"] < end_ns][-1]
        groups = defaultdict(list)
        for samples in machines:
            hosts = set(samples[0]["node_threads"])
            group = ("the leader's machine" if leader in hosts else "storage" if not hosts
                     else "cut off" if hosts & cut_hosts else "other survivors")
            groups[group].append(compute_usage(samples, begin_ns, end_ns, leader))
        for group in sorted(groups):
            print(f"- {name}, {group}: {format_usage(groups[group])}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("archives", type=Path, nargs="+", help="of the step collect")
    parser.add_argument("--cut-machines", type=int, nargs="+", required=True, metavar="INDEX")
    for name in ("--cut-times", "--heal-times"):
        parser.add_argument(name, type=lambda text: int(float(text) * NS_PER_S), nargs=2,
                            required=True, metavar=("BEGAN", "APPLIED"), help="in Unix seconds")
    options = parser.parse_args()
    merge_log_archives(options.archives, Path("/dev/null"), options.output_directory)
    evidence = Evidence(options.output_directory)
    cut_hosts = write_faults(evidence, options)
    history = History(evidence)
    fault_ns, heal_ns = options.cut_times[0], options.heal_times[0]
    print("Elections, in seconds after the fault:", *(
        f"{row['host']} at {(row['time_ns'] - fault_ns) / NS_PER_S:.1f};"
        for row in evidence.host_events if row["event"] == "elected"),
        f"the load began at {(evidence.start_ns - fault_ns) / NS_PER_S:.1f}")
    outages = find_outages(history)
    print_recovery(history, outages, fault_ns)
    print_rejoin(history, cut_hosts, heal_ns)
    deadline_ns = min((outage.deadline_ns for outage in outages), default=fault_ns)
    write_times = [outage.new.write_times_ns[0] for outage in outages if outage.new] or [heal_ns]
    p90_ns = int((compute_percentiles(write_times) or {})["p90"])
    periods = {"before the fault": (evidence.start_ns, fault_ns),
               "until the first deadline": (fault_ns, deadline_ns),
               "until 90% of the first writes": (deadline_ns, p90_ns),
               "until the heal": (p90_ns, heal_ns),
               "5 s after the heal": (heal_ns, heal_ns + 5 * NS_PER_S),
               "the rest": (heal_ns + 5 * NS_PER_S, evidence.end_ns)}
    print_requests(evidence, set(cut_hosts), periods)
    print_usage(evidence, set(cut_hosts), periods)
    print("\nHealthy hosts that lost a lease:", len(evidence.get_fenced_hosts() - set(cut_hosts)),
          flush=True)
    summary = compute_summary(history)
    print("VMs that did not recover:", summary["unrecovered_vm_count"])
    for name, promise in summary["promises"].items():
        print(f"{name}: {promise['verdict']}", *promise["violations"][:3], sep="\n  ")
    return 0 if summary["all_held"] else 1


if __name__ == "__main__":
    raise SystemExit(main())
