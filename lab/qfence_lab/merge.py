"""Merges the logs of the individual processes into the evidence files."""

import heapq
import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from .evidence import NS_PER_S, LeaseRow, PlacementRow
from .json_lines import parse_rows
from .schema import Table
from .writer_log import EXTENDED_COLUMNS

LEASE_SETTING = re.compile(r"\blease_ms: (\d+)")


def merge_logs(directory: Path) -> None:
    work = directory / "work"
    _merge_csv(work.glob("storage/*/writes.csv"), directory / "writes.csv", EXTENDED_COLUMNS)
    _merge_csv(work.glob("cluster/hosts/*/leases.csv"), directory / "leases.csv",
               list(LeaseRow._fields))
    for name in ("requests", "operations", "polls"):
        _write_json_lines(directory / f"{name}.jsonl",
                          _read_sorted(work.glob(f"*-{name}.jsonl"), "invoke_ns"))
    event_paths = [*work.glob("cluster/hosts/*/*-events.jsonl"), *work.glob("*-events.jsonl")]
    events = list(_drop_duplicates(_read_sorted(event_paths, "time_ns")))
    for row in events:
        if row.get("type") == "cluster" and (match := LEASE_SETTING.search(row["reason"])):
            row["lease_ms"] = int(match[1])
    for name, row_type in (("hosts", "host"), ("stages", "stage"), ("cluster", "cluster")):
        _write_json_lines(directory / f"{name}.jsonl",
                          (row for row in events if row.get("type", "host") == row_type))
    with (directory / "placements.csv").open("w") as file:
        print(*PlacementRow._fields, sep=",", file=file)
        file.writelines(",".join(str(row[column]) for column in PlacementRow._fields) + "\n"
                        for row in events if row.get("type") == "vm")


def _merge_csv(sources: Iterable[Path], destination: Path, columns: list[str]) -> None:
    """Each source is in time order. Headers and rows truncated by SIGKILL are dropped."""
    separator_count = len(columns) - 1

    def read_rows(path: Path) -> Iterator[tuple[int, bytes]]:
        with path.open("rb") as file:
            for line in file:
                time_text = line[:line.find(b",")]
                if line.count(b",") == separator_count and line[-1] == 10 and time_text.isdigit():
                    yield int(time_text), line

    with destination.open("wb") as file:
        file.write(",".join(columns).encode() + b"\n")
        file.writelines(line for _, line in heapq.merge(*map(read_rows, sources)))


def _read_sorted(paths: Iterable[Path], time_key: str) -> list[Table]:
    rows = (row for path in paths for row in parse_rows(path.read_bytes()))
    return sorted(rows, key=lambda row: int(row[time_key]))


def _drop_duplicates(events: list[Table]) -> Iterator[Table]:
    """Successive leaders may log one change; the watchdog and the lab may log one reset."""
    seen = set()
    reset_times_ns: dict[str, int] = {}
    for row in events:
        if "revision" in row:
            identity = tuple(item for item in row.items() if item[0] not in ("time_ns", "source"))
            if identity in seen:
                continue
            seen.add(identity)
        elif row.get("event") == "reset" and row.get("type", "host") == "host":
            if row["time_ns"] - reset_times_ns.get(row["host"], 0) < 10 * NS_PER_S:
                continue
            reset_times_ns[row["host"]] = row["time_ns"]
        elif row.get("event") == "powered_off":
            reset_times_ns.pop(row["host"], None)
        yield row


def _write_json_lines(path: Path, rows: Iterable[Table]) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(row) + "\n" for row in rows)
