"""Converts each machine's logs to Unix time, and merges them into one evidence directory.

All rows of one disk come from one machine, and so do all requests, so P1 and P4 do not depend on
the agreement of the machines' clocks. P2, P5 and the downtimes do.
"""

import io
import re
import shutil
import subprocess
import tarfile
import time
from pathlib import Path

from ..merge import merge_logs
from ..output_directory import claim_output_directory

LOG_PATTERNS = ("storage/*/writes.csv", "cluster/hosts/*/leases.csv",
                "cluster/hosts/*/*-events.jsonl", "*-requests.jsonl")
RESULT_FILES = ("inventory.json", "final.json")
JSON_TIME = re.compile(rb'(_ns": ?)(\d+)')
CSV_TIMES = {"writes.csv": re.compile(rb"^()(\d+)", re.MULTILINE),
             "leases.csv": re.compile(rb"(^|,(?=\d+\n))(\d+)", re.MULTILINE)}


def write_log_archive(directory: Path, archive_path: Path) -> None:
    """Precondition: the machine has not rebooted since it wrote the logs."""
    offset_ns = time.time_ns() - time.monotonic_ns()
    with tarfile.open(archive_path, "w:gz", compresslevel=4) as archive:
        for pattern in (*LOG_PATTERNS, *RESULT_FILES):
            for path in directory.glob(pattern):
                content = CSV_TIMES.get(path.name, JSON_TIME).sub(
                    lambda match: b"%s%d" % (match[1], int(match[2]) + offset_ns),
                    path.read_bytes())
                member = tarfile.TarInfo(str(path.relative_to(directory)))
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))


def merge_log_archives(archive_paths: list[Path], faults_path: Path,
                       output_directory: Path) -> None:
    with claim_output_directory(output_directory):
        work_directory = output_directory / "work"
        for path in archive_paths:
            subprocess.run(["tar", "-xzf", path, "-C", work_directory], check=True)
        for name in RESULT_FILES:
            shutil.copy(work_directory / name, output_directory)
        shutil.copy(faults_path, output_directory / "faults.jsonl")
        merge_logs(output_directory)
