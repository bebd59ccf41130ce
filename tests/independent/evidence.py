"""Loads an evidence directory."""

import csv
import json
import math
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

SECOND_NS = 1_000_000_000
MILLISECOND_NS = 1_000_000

Lease = namedtuple("Lease", "time_ns host incarnation deadline_ns")
Placement = namedtuple("Placement", "time_ns revision vm host state epoch")


@dataclass
class Instance:
    """One VM process, as the block service saw it."""
    vm: str
    host: str
    epoch: int
    open_ns: int
    last_attempt_ns: int  # Of the last write, accepted or rejected; else of the open.
    close_ns: float = math.inf
    write_times_ns: array = field(default_factory=lambda: array("q"))

    def __str__(self):
        return f"{self.vm} (epoch={self.epoch} host={self.host})"

    def count_writes(self, begin_ns, end_ns):
        return max(0, bisect_left(self.write_times_ns, end_ns)
                   - bisect_right(self.write_times_ns, begin_ns))


def group_rows(rows, get_key):
    groups = defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


def read_csv_rows(path):
    with path.open(newline="") as file:
        reader = csv.reader(file)
        next(reader)
        yield from reader


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_instances(path):
    instances = {}
    for time_text, op, disk, host, name, epoch, result, *_ in read_csv_rows(path):
        time_ns = int(time_text)
        instance = instances.get(name)
        if instance is None:
            if result == "rejected" or op == "close":
                continue
            instance = instances[name] = Instance(disk, host, int(epoch), time_ns, time_ns)
        if op == "write":
            instance.last_attempt_ns = time_ns
            if result == "accepted":
                instance.write_times_ns.append(time_ns)
        else:
            instance.close_ns = time_ns if op == "close" else math.inf
    return list(instances.values())


class Evidence:
    """`tolerance_ns` is the largest difference between the clocks of two machines."""

    def __init__(self, directory, tolerance_ns=0):
        self.tolerance_ns = tolerance_ns
        inventory = json.loads((directory / "inventory.json").read_text())
        self.start_ns = inventory["start_ns"]
        self.end_ns = inventory["end_ns"]
        self.hosts = {host["name"]: host for host in inventory["hosts"]}
        self.voters = [*self.hosts, *["witness"] * inventory["witness"]]
        self.pauses_on_lease_loss = inventory.get("settings", {}).get("on_lease_loss") != "kill"
        self.vms = {vm["name"]: vm for vm in inventory["vms"]}
        self.faults = read_json_lines(directory / "faults.jsonl")
        self.lease_ns = MILLISECOND_NS * max(row.get("lease_ms", 0)
                                             for row in (inventory, *self.faults))
        self.host_events = read_json_lines(directory / "hosts.jsonl")
        # The cluster cannot act on a request while it waits for a connection in the client.
        self.requests = [row | {"invoke_ns": row.get("dispatch_ns") or row["invoke_ns"]}
                         for row in read_json_lines(directory / "requests.jsonl")]
        self.operations, polls = (read_json_lines(path) if path.exists() else [] for path in (
            directory / "operations.jsonl", directory / "polls.jsonl"))
        self.reads = sorted((row for row in polls if row.get("stale") is False),
                            key=lambda row: row["invoke_ns"])
        self.acknowledged = sorted((row for row in self.requests if row["result"] == "ok"),
                                   key=lambda row: row["revision"])
        self.instances = read_instances(directory / "writes.csv")
        self.leases = [Lease(int(row[0]), row[1], int(row[2]), int(row[3]))
                       for row in read_csv_rows(directory / "leases.csv")]
        self.placements = sorted(
            (Placement(int(row[0]), int(row[1]), *row[2:5], int(row[5]))
             for row in read_csv_rows(directory / "placements.csv")), key=lambda row: row.revision)
        final_path = directory / "final.json"
        self.final = json.loads(final_path.read_text()) if final_path.exists() else None
        self.final_vms = {vm["name"]: vm for vm in self.final["vms"]} if self.final else {}

        self.instances_by_vm = group_rows(self.instances, lambda instance: instance.vm)
        self.instances_by_host = group_rows(self.instances, lambda instance: instance.host)
        self.leases_by_host = group_rows(self.leases, lambda lease: lease.host)
        self.events_by_host = group_rows(self.host_events, lambda row: row["host"])
        self.placements_by_vm = group_rows(self.placements, lambda row: row.vm)
        self.requests_by_vm = group_rows(self.requests, lambda row: row["vm"])
        self.reads_by_vm = group_rows(self.reads, lambda row: row["vm"]["name"])
        self.deadlines_ns = {(row.host, row.incarnation): row.deadline_ns for row in self.leases}

    def find_lease(self, host, time_ns):
        """Returns the last lease row of `host` at or before `time_ns`, or None."""
        leases = self.leases_by_host[host]
        index = bisect_right(leases, time_ns, key=lambda lease: lease.time_ns)
        return leases[index - 1] if index else None

    def find_leader(self, time_ns):
        """Returns the last host that was elected before `time_ns`, or None."""
        return next((row["host"] for row in reversed(self.host_events)
                     if row["event"] == "elected" and row["time_ns"] < time_ns), None)

    def get_earliest_append_ns(self, revision):
        """The leader appended `revision` after each request with a lower one was sent."""
        index = bisect_left(self.acknowledged, revision, key=lambda request: request["revision"])
        return self.acknowledged[index - 1]["invoke_ns"] if index else 0

    def get_deadline_ns(self, instance):
        """Returns the last deadline of the incarnation that started `instance`, or 0."""
        lease = self.find_lease(instance.host, instance.open_ns + self.tolerance_ns)
        return self.deadlines_ns[lease.host, lease.incarnation] if lease else 0

    def find_stop_order(self, instance):
        """Returns the committed change that told the host to stop `instance`, or None."""
        return next((row for row in self.placements_by_vm[instance.vm]
                     if row.state == "stopping" and row.epoch == instance.epoch), None)

    def was_killed(self, instance):
        return any(row["action"] == "kill_vm" and instance.vm in row.get("killed", row["vms"])
                   and instance.open_ns - SECOND_NS < row["begin_ns"] < instance.close_ns
                   for row in self.faults)

    def format_time(self, time_ns):
        return f"{(time_ns - self.start_ns) / SECOND_NS:.3f} s"
