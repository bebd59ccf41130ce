"""Append-only files with one JSON object on each line."""

import json
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from .schema import Table


def append_row(path: Path, row: Table) -> None:
    with open(path, "ab", buffering=0) as file:
        file.write(json.dumps(row).encode() + b"\n")


def parse_rows(content: bytes) -> Iterator[Table]:
    """Skips a row that SIGKILL truncated, but not the row that a restart appended to it."""
    for line in content.splitlines():
        try:
            yield json.loads(line)
        except ValueError:
            with suppress(ValueError):
                yield json.loads(line[line.rindex(b'{"'):])
