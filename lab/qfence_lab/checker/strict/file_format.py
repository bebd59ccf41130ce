"""Checks the names, types and order of the evidence files' fields."""

import csv
import json
from collections.abc import Iterator
from itertools import islice, pairwise
from pathlib import Path
from typing import Any

from ...evidence import NS_PER_MS, NS_PER_S
from ..history import History, group_rows
from .timeline import Timeline

CSV_COLUMNS = {
    "writes.csv": "time_ns,op,disk,host,instance,epoch,result",
    "leases.csv": "time_ns,host,incarnation,deadline_ns",
    "placements.csv": "time_ns,revision,vm,host,state,epoch",
}
# A schema is a type, a set of values, a dictionary of schemas, or a list with one item schema.
SIZE_SCHEMA = {"name": str, "memory_mib": int, "vcpus": int}
JSON_SCHEMAS = {
    "inventory.json": {
        "lease_ms": int, "start_ns": int, "end_ns": int, "witness": bool,
        "hosts": [SIZE_SCHEMA | {"rack": str}],
        "vms": [SIZE_SCHEMA | {"priority": int, "boot_ms": int, "write_interval_ms": int}]},
    "faults.jsonl": [{"action": str, "begin_ns": int, "applied_ns": int, "event_index": int}],
    "hosts.jsonl": [{"time_ns": int, "host": str, "event": str, "reason": str}],
    "requests.jsonl": [{
        "invoke_ns": int, "complete_ns": int, "via": str, "op": {"enable", "disable", "relocate"},
        "vm": str, "to": str | None, "result": {"ok", "refused", "unknown"},
        "revision": int | None}],
    "final.json": {"time_ns": int, "revision": int, "vms": [{
        "name": str, "enabled": bool, "state": str, "host": str | None, "epoch": int,
        "reason": str | None}]},
}
# Above the renewal interval of an 8 s lease, and below the 2 s of one batch of lease rows.
MAX_LEASE_ROW_AGE_FRACTION = 0.2


def read_csv_rows(path: Path) -> Iterator[list[str]]:
    with path.open(newline="") as file:
        yield from islice(csv.reader(file), 1, None)


def check_schema(value: Any, schema: Any, location: str) -> Iterator[str]:
    if isinstance(schema, dict) and isinstance(value, dict):
        for key, item_schema in schema.items():
            if key in value:
                yield from check_schema(value[key], item_schema, f"{location}.{key}")
            else:
                yield f"{location} lacks the key {key}"
    elif isinstance(schema, list) and isinstance(value, list):
        for index, item in enumerate(value):
            yield from check_schema(item, schema[0], f"{location}[{index}]")
    elif isinstance(schema, dict | list) or not (
            value in schema if isinstance(schema, set) else isinstance(value, schema)):
        yield f"{location} is {value!r}, expected {schema}"


def check_csv_file(path: Path, columns: str) -> Iterator[str]:
    with path.open() as file:
        header = file.readline().rstrip("\n")
    if not f"{header},".startswith(f"{columns},"):
        yield f"{path.name} has the header {header}, expected {columns}"
    column_count = header.count(",") + 1
    previous_ns = 0
    for row in read_csv_rows(path):
        if len(row) != column_count or int(row[0]) < previous_ns:
            yield f"{path.name}: row {row} is incomplete or not in time order"
        previous_ns = int(row[0])


def check_connections(path: Path) -> Iterator[str]:
    identities: dict[str, tuple[str, str, str]] = {}
    open_instances = set()
    for row in read_csv_rows(path):
        _, op, disk, host, instance, epoch, result = row[:7]
        if identities.setdefault(instance, (disk, host, epoch)) != (disk, host, epoch):
            yield f"{path.name}: row {row} reuses the instance of {identities[instance]}"
        if op not in ("write", "open", "close") or result not in ("accepted", "rejected"):
            yield f"{path.name}: row {row} has an unknown op or result"
        elif op == "open":
            open_instances.add(instance)
        elif instance not in open_instances:
            yield f"{path.name}: row {row} has no open connection"
        elif op == "close":
            open_instances.remove(instance)


def check_files(history: History, _: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for name in (*CSV_COLUMNS, *JSON_SCHEMAS):
        path = evidence.directory / name
        if not path.exists():
            if name != "final.json":
                yield f"{name} is missing"
        elif name in CSV_COLUMNS:
            yield from check_csv_file(path, CSV_COLUMNS[name])
        else:
            text = path.read_text()
            value = json.loads(text) if path.suffix == ".json" else [
                json.loads(line) for line in text.splitlines()]
            yield from check_schema(value, JSON_SCHEMAS[name], name)
    yield from check_connections(evidence.directory / "writes.csv")


def check_names(history: History, _: Timeline) -> Iterator[str]:
    evidence = history.evidence
    hosts = {*history.instances_by_host, *evidence.leases,
             *(row.host for row in history.placements)}
    hosts |= {*history.events_by_host, *(row["via"] for row in evidence.requests)}
    hosts |= {name for row in evidence.faults
              for name in (*row.get("hosts", []), *row.get("peers", []))}
    vms = {*evidence.instances, *history.placements_by_vm, *history.requests_by_vm}
    for name in (hosts - {"", *evidence.voters}) | (vms - set(evidence.vms)):
        yield f"the name {name!r} is not in inventory.json"


def check_fault_rows(history: History, _: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for index, (first, *others) in group_rows(
            evidence.faults, lambda row: int(row["event_index"])).items():
        if any(not evidence.start_ns <= row["begin_ns"] <= row["applied_ns"] <= evidence.end_ns
               for row in (first, *others)):
            yield f"event_index={index}: expected start_ns <= begin_ns <= applied_ns <= end_ns"
        actions = [row["action"] for row in others]
        is_end_due = "for_s" in first and (
            first["applied_ns"] + (first["for_s"] + 3) * NS_PER_S < evidence.end_ns)
        if "at_s" not in first or actions not in ([], ["end"]) or (is_end_due and not actions):
            yield f"event_index={index}: {first['action']} is followed by the rows {actions}"


def check_lease_rows(history: History, _: Timeline) -> Iterator[str]:
    for leases in history.evidence.leases.values():
        for previous, lease in zip([None, *leases], leases):
            if not 0 < lease.deadline_ns - lease.time_ns <= history.longest_lease_ns:
                yield f"{lease} is not within lease_ms ahead"
            if previous and ((lease.incarnation, lease.deadline_ns)
                             <= (previous.incarnation, previous.deadline_ns)):
                yield f"{lease} does not advance the deadline"


def check_last_lease_rows(history: History, timeline: Timeline) -> Iterator[str]:
    """The crash of a host that was renewing loses none of its rows."""
    evidence = history.evidence
    max_age_ns = MAX_LEASE_ROW_AGE_FRACTION * history.longest_lease_ns + history.clock_skew_ns
    for crash in timeline.conditions:
        if crash.action != "crash" or crash.target == "daemon":
            continue
        host, crash_ns = crash.hosts[0], crash.row["begin_ns"]
        lease = history.find_lease(host, crash.row["applied_ns"])
        interval = crash_ns - history.longest_lease_ns, crash_ns - 1
        if (lease and lease.time_ns + max_age_ns < crash_ns < lease.deadline_ns
                and timeline.must_reach_majority([host], *interval)
                and not timeline.select_conditions(host, *interval)
                and not timeline.get_max_delay_ns(*interval)):
            yield (f"{host} crashed at {evidence.format_time(crash_ns)}, but its last row in "
                   f"leases.csv is from {evidence.format_time(lease.time_ns)}")


def check_host_events(history: History, _: Timeline) -> Iterator[str]:
    evidence = history.evidence
    for host in evidence.hosts:
        events = [row["event"] for row in history.events_by_host[host]]
        incarnation_count = len({lease.incarnation for lease in evidence.leases[host]})
        for event, minimum in (("joined", max(incarnation_count, 1)),
                               ("revoked", incarnation_count - 1),
                               ("fenced", incarnation_count - 1)):
            if events.count(event) < minimum:
                yield f"{host} has {events.count(event)} {event} rows, expected at least {minimum}"
    for row in evidence.host_events:
        if row["event"] in ("lease_lost", "reset", "revoked", "fenced") and not row["reason"]:
            yield f"hosts.jsonl: {row} has no reason"
    if not any(row["event"] == "elected" for row in evidence.host_events):
        yield "hosts.jsonl has no elected row"


def check_placement_rows(history: History, _: Timeline) -> Iterator[str]:
    evidence = history.evidence
    assignments = {(row.vm, row.host, row.epoch) for row in history.placements
                   if row.state == "starting"}
    for instance in evidence.writer_log.iterate_instances():
        if (instance.open_ns < evidence.end_ns
                and (instance.disk, instance.host, instance.epoch) not in assignments):
            yield f"placements.csv has no starting row for {instance}"
    for old, new in pairwise(history.placements):
        if new.time_ns + history.clock_skew_ns < old.time_ns:
            yield f"placements.csv has {new} before {old}"
    for vm in evidence.vms:
        states = [row.state for row in history.placements_by_vm[vm]
                  if row.time_ns <= evidence.start_ns + history.clock_skew_ns]
        if not {"running", "stopped", "queued"} & set(states if history.clock_skew_ns
                                                      else states[-1:]):
            yield f"{vm} has the states {states} at start_ns"


def check_close_rows(history: History, _: Timeline) -> Iterator[str]:
    """On one machine, each connection ends or is frozen before the disk's next one begins. The
    source of a migration ends before its target's first write."""
    evidence = history.evidence
    for instances in () if history.clock_skew_ns else evidence.instances.values():
        for old, new in pairwise(instances):
            freeze_events = [row["event"] for row in history.events_by_host[old.host]
                             if row["event"] in ("frozen", "thawed")
                             and old.open_ns < row["time_ns"] < new.open_ns]
            is_target = history.find_migration_target(old) is new
            limit_ns = new.write_times_ns[0] if is_target else new.open_ns
            if old.close_ns > limit_ns and freeze_events[-1:] != ["frozen"]:
                yield f"{old} has no close row by {evidence.format_time(limit_ns)}, before {new}"


def check_final_read(history: History, timeline: Timeline) -> Iterator[str]:
    evidence = history.evidence
    if not evidence.final:
        if timeline.is_settled():
            yield "final.json is absent although there is a quorum"
        return
    age_ns = evidence.end_ns - evidence.final["time_ns"]
    # On separate machines the read may follow end_ns.
    if not (-2 * NS_PER_S if history.clock_skew_ns else 0) <= age_ns <= 2 * NS_PER_S:
        yield f"final.json was read {age_ns // NS_PER_MS} ms before end_ns, expected 0 to 2000"
    if sorted(vm["name"] for vm in evidence.final["vms"]) != sorted(evidence.vms):
        yield "final.json and inventory.json list different VMs"
    for name, vm in evidence.final_vms.items():
        rows = [(row.state, row.epoch) for row in history.placements_by_vm[name]
                if row.revision <= evidence.final["revision"]]
        if rows[-1:] != [(vm["state"], vm["epoch"])]:
            yield f"final.json has {vm}, but placements.csv ends with {rows[-1:]}"
