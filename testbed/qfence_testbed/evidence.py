"""Converts the logs in DIR/work to the evidence files of the lab's format."""

import csv
import json
from pathlib import Path

from qfence_lab.evidence import Evidence, PlacementRow
from qfence_lab.merge import merge_logs
from qfence_lab.schema import Table

from .records import Record, read_records

_COLUMNS = ("time_ns", "op", "disk", "host", "instance", "epoch", "result", "sequence",
            "error_count")


def write_evidence(directory: Path, inventory: Table) -> None:
    (directory / "inventory.json").write_text(json.dumps(inventory, indent=1) + "\n")
    (directory / "faults.jsonl").touch()
    merge_logs(directory)
    # Only the lab's stand-in watchdog and client write these.
    for name in ("leases.csv", "requests.jsonl", "operations.jsonl", "polls.jsonl"):
        (directory / name).unlink(missing_ok=True)
    records = [record for record in read_records(directory / "work/records.csv")
               if record.time_ns <= inventory["end_ns"]]
    _write_rows(directory / "writes.csv", records, Evidence(directory).placements)


def _write_rows(path: Path, records: list[Record], placements: list[PlacementRow]) -> None:
    """The storage sees only writes. An instance opens with its first, and closes with its last if
    it has a successor. Its host and epoch are those of the last start before its first write."""
    last_records = {(record.disk, record.instance): record for record in records}
    last_instances = {disk: instance for disk, instance in last_records}
    starts: dict[tuple[str, int], PlacementRow] = {}
    with path.open("w") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(_COLUMNS)
        for record in records:
            key, operations = (record.disk, record.instance), ["write"]
            if key not in starts:
                operations.insert(0, "open")
                starts[key] = max((row for row in placements if row.vm == record.disk
                                   and row.state == "starting" and row.time_ns < record.time_ns),
                                  default=PlacementRow(0, 0, record.disk, "", "", 0))
            if record is last_records[key] and record.instance != last_instances[record.disk]:
                operations.append("close")
            writer.writerows(
                (record.time_ns, operation, record.disk, starts[key].host, record.instance,
                 starts[key].epoch, "accepted", record.sequence, record.error_count)
                for operation in operations)
