"""The records that guests write, and their log at the storage."""

import struct
import time
from pathlib import Path
from typing import NamedTuple

SECTOR_SIZE = 512
RING_END = 72 * SECTOR_SIZE
FAILED_READ_FLAG = 1 << 31
_MAGIC = b"QFWRITE!"
_LAYOUT = struct.Struct("<8s16sQII")


class Record(NamedTuple):
    time_ns: int
    disk: str
    instance: int  # Random, and drawn at each boot of the guest.
    sequence: int
    error_count: int  # This instance's failed writes, plus FAILED_READ_FLAG after a failed read.


class RecordLog:
    """Appends each record that reaches the storage's medium to a file."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._logged_records: set[bytes] = set()

    def log_change(self, old_data: bytes, new_data: bytes) -> None:
        """Logs the records of `new_data`, which has just replaced `old_data`.

        A logged record that replaces no other is a copy, as in a new qcow2 overlay.
        """
        time_ns = time.monotonic_ns()
        records = []
        for offset in range(0, len(new_data), SECTOR_SIZE):
            old, new = (data[offset:offset + _LAYOUT.size] for data in (old_data, new_data))
            if new != old and new.startswith(_MAGIC) and (
                    new not in self._logged_records or old.startswith(_MAGIC)):
                self._logged_records.add(new)
                _, name, instance, sequence, error_count = _LAYOUT.unpack(new)
                records.append(
                    Record(time_ns, name.rstrip(b"\0").decode(), instance, sequence, error_count))
        self._file.write("".join(",".join(map(str, record)) + "\n" for record in sorted(
            records, key=lambda record: record.sequence)))


def read_records(path: Path) -> list[Record]:
    rows = (line.split(",") for line in path.read_text().split("\n")[:-1])
    return [Record(int(row[0]), row[1], int(row[2]), int(row[3]), int(row[4])) for row in rows]
