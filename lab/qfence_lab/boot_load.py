"""The disk requests of a real boot, for stand-in VMs and for a QEMU guest that replays them.

The traces are of Debian 12 with PostgreSQL 15, up to its first commit: after a crash with 110 MB of
log to replay (416 MB in 25,256 requests), and after a clean shutdown (117 MB in 4,170).
"""

import csv
import gzip
import struct
import subprocess
import tempfile
from functools import cache
from pathlib import Path
from typing import NamedTuple

BOOT_LOADS = ("after_crash", "clean")
BOOT_LOAD_DIRECTORY_NAME = "boot-loads"  # In the cluster's directory; a file for each stand-in VM.
SECTOR_BYTES = 512
# The layout of the replaying guest's disk; see replay_guest.asm.
HEARTBEAT_OFFSET = 8 * SECTOR_BYTES
TABLE_OFFSET = 16 * SECTOR_BYTES
DATA_SECTOR = 512
DATA_SECTOR_COUNT = 1536
_VIRTIO_TYPES = {"R": 0, "W": 1, "F": 4}
_FIRST_WRITE_FLAG = 0x80
_END_TYPE = 0xFF


class BootLoad(NamedTuple):
    name: str  # One of BOOT_LOADS.
    stride: int = 1  # Only every stride-th request is replayed.


class BootRequest(NamedTuple):
    operation: str  # R, W, or F for a flush.
    sector: int
    sector_count: int
    max_pending: int  # It is sent once at most this many earlier requests are pending.


@cache
def read_boot_requests(load: BootLoad) -> list[BootRequest]:
    """Returns the requests, folded into the data area of a disk of 1 MiB."""
    with gzip.open(Path(__file__).with_name("boot_traces") / f"{load.name}.csv.gz", "rt") as file:
        rows = list(csv.DictReader(file))[::load.stride]
    requests = []
    for row in rows:
        sector_count = min(int(row["sector_count"]), DATA_SECTOR_COUNT)
        sector = min(int(row["sector"]) % DATA_SECTOR_COUNT, DATA_SECTOR_COUNT - sector_count)
        requests.append(BootRequest(row["op"], DATA_SECTOR + sector, sector_count,
                                    int(row["max_pending"])))
    return requests


@cache
def encode_boot_load(load: BootLoad) -> bytes:
    """Returns records of a sector, a sector count, max_pending and a virtio request type.

    The last record marks the end, and has the stride as its sector count.
    """
    table = bytearray()
    flag = _FIRST_WRITE_FLAG
    for operation, *fields in read_boot_requests(load):
        table += struct.pack("<IHBB", *fields,
                             _VIRTIO_TYPES[operation] | (flag if operation == "W" else 0))
        flag = 0 if operation == "W" else flag
    return bytes(table + struct.pack("<IHBB", 0, load.stride, 0, _END_TYPE))


@cache
def build_replay_image(load: BootLoad) -> bytes:
    """Returns the disk of a guest that replays the boot at each start but its first."""
    with tempfile.NamedTemporaryFile() as output:
        subprocess.run(["nasm", "-o", output.name, Path(__file__).with_name("replay_guest.asm")],
                       check=True)
        image = Path(output.name).read_bytes().ljust(TABLE_OFFSET, b"\0")
    # The data area has content, since storage answers the read of a hole sooner.
    return (image + encode_boot_load(load)).ljust(
        (DATA_SECTOR + DATA_SECTOR_COUNT) * SECTOR_BYTES, b"\xa5")
