"""Converts the logs in DIR/work to the evidence files of the lab's format."""

import csv
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path

from qfence_lab.evidence import Evidence, LeaseRow, PlacementRow
from qfence_lab.merge import merge_logs
from qfence_lab.schema import Table

from .records import Record, read_records

_COLUMNS = ("time_ns", "op", "disk", "host", "instance", "epoch", "result", "sequence",
            "error_count")
_NEARBY_ROW_COUNT = 20


def write_evidence(directory: Path, inventory: Table) -> None:
    (directory / "inventory.json").write_text(json.dumps(inventory, indent=1) + "\n")
    (directory / "faults.jsonl").touch()
    merge_logs(directory)
    _write_leases(directory / "leases.csv", directory.glob("work/*-leases.csv"))
    records = [record for record in read_records(directory / "work/records.csv")
               if record.time_ns <= inventory["end_ns"]]
    if inventory.get("has_block_jobs"):
        records = list(drop_copied_records(records))
    _write_rows(directory / "writes.csv", records, Evidence(directory).placements)


def drop_copied_records(records: Iterable[Record]) -> Iterator[Record]:
    """A block job writes records again. After a successor's first write, that is a late one."""
    sequences: dict[tuple[str, int], set[int]] = {}
    newest_instances: dict[str, int] = {}
    for record in records:
        if (key := (record.disk, record.instance)) not in sequences:
            sequences[key], newest_instances[record.disk] = set(), record.instance
        if (record.sequence not in sequences[key]
                or newest_instances[record.disk] != record.instance):
            yield record
        sequences[key].add(record.sequence)


def _write_leases(path: Path, sources: Iterable[Path]) -> None:
    """A source's rows are a time of arrival and a row of the lease log, in its host's clock. The
    nearby row of the same incarnation that arrived soonest gives that clock's offset."""
    leases = []
    for source in sources:
        with source.open() as file:
            rows = [(int(arrival_ns), LeaseRow(int(time_ns), host, int(incarnation), int(end_ns)))
                    for arrival_ns, time_ns, host, incarnation, end_ns in csv.reader(file)]
        for index, (_, lease) in enumerate(rows):
            offset_ns = min(arrival_ns - other.time_ns for arrival_ns, other
                            in rows[max(0, index - _NEARBY_ROW_COUNT):index + _NEARBY_ROW_COUNT]
                            if other.incarnation == lease.incarnation)
            leases.append(lease._replace(time_ns=lease.time_ns + offset_ns,
                                         deadline_ns=lease.deadline_ns + offset_ns))
    with path.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows([LeaseRow._fields, *sorted(leases)])


def _write_rows(path: Path, records: list[Record], placements: list[PlacementRow]) -> None:
    """The storage sees only writes. An instance opens with its first, and closes with its last if
    it has a successor."""
    instances: dict[tuple[str, int], list[Record]] = defaultdict(list)
    for record in records:
        instances[record.disk, record.instance].append(record)
    last_instances = {disk: instance for disk, instance in instances}
    rows = []
    for (disk, instance), writes in instances.items():
        starts = _list_starts([row for row in placements if row.vm == disk], writes[0].time_ns)
        operations = [("open", writes[0]), *(("write", record) for record in writes)]
        if instance != last_instances[disk]:
            operations.append(("close", writes[-1]))
        for operation, record in operations:
            start = max(row for row in starts if row.time_ns < record.time_ns)
            rows.append((record.time_ns, operation, disk, start.host, instance, start.epoch,
                         "accepted", record.sequence, record.error_count))
    with path.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [_COLUMNS, *sorted(rows, key=lambda row: row[0])])


def _list_starts(placements: list[PlacementRow], first_write_ns: int) -> list[PlacementRow]:
    """Returns the last start before `first_write_ns`, and the migrations that follow it."""
    starts = [PlacementRow(0, 0, "", "", "", 0)]
    for previous, row in pairwise([starts[0], *placements]):
        if row.state != "starting":
            continue
        if row.time_ns < first_write_ns:
            starts = [row]
        elif previous.state == "migrating":
            starts.append(row)
        else:
            break
    return starts
