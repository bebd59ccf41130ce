"""An nbdkit plugin: the storage server's data disk, which logs the records written to it.

    nbdkit python recording_disk.py image=FILE log=FILE
"""

import os
from pathlib import Path

from qfence_testbed.records import RecordLog

API_VERSION = 2
_parameters: dict[str, Path] = {}

Handle = tuple[int, RecordLog]


def config(key: str, value: str) -> None:
    _parameters[key] = Path(value)


def open(readonly: bool) -> Handle:
    return os.open(_parameters["image"], os.O_RDWR), RecordLog(_parameters["log"])


def get_size(handle: Handle) -> int:
    return os.fstat(handle[0]).st_size


def pread(handle: Handle, buffer: memoryview, offset: int, flags: int) -> None:
    os.preadv(handle[0], [buffer], offset)


def pwrite(handle: Handle, buffer: memoryview, offset: int, flags: int) -> None:
    descriptor, log = handle
    old_data = os.pread(descriptor, len(buffer), offset)
    os.pwrite(descriptor, buffer, offset)
    log.log_change(old_data, bytes(buffer))
