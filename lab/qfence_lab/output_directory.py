"""Prepares and locks the directory that receives the evidence."""

import fcntl
import shutil
from pathlib import Path
from typing import IO

from .errors import LabError

LOCK_NAME = ".qfence-lab"
OUTPUT_NAMES = ("inventory.json", "writes.csv", "leases.csv", "faults.jsonl", "hosts.jsonl",
                "placements.csv", "requests.jsonl", "final.json", "summary.json", "report.html",
                "operations.jsonl", "polls.jsonl", "stages.jsonl", "resources.json", "network.json",
                "work")


def claim_output_directory(directory: Path) -> IO[str]:
    """Removes an earlier run's output and nothing else. Closing the result releases the lock."""
    directory.mkdir(parents=True, exist_ok=True)
    existing = [directory / name for name in OUTPUT_NAMES if (directory / name).exists()]
    if existing and not (directory / LOCK_NAME).exists():
        raise LabError(f"{existing[0]} exists and no lab wrote it; choose another --output")
    lock = (directory / LOCK_NAME).open("w")
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock.close()
        raise LabError(f"{directory} is in use by a running lab; choose another --output") from None
    for path in existing:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    (directory / "work").mkdir(mode=0o700)  # It holds keys and the control socket.
    return lock
