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
from collections.abc import Iterable
from pathlib import Path

from ..evidence import NS_PER_S
from ..merge import merge_logs
from ..output_directory import claim_output_directory

LOG_PATTERNS = ("storage/*/writes.csv", "cluster/hosts/*/leases.csv",
                "cluster/hosts/*/*-events.jsonl", "*-requests.jsonl")
UNCONVERTED_PATTERNS = ("cluster/hosts/*/*.log", "storage/*/*.log", "*-samples.jsonl",
                        "*-profile.txt")
MIN_WRITE_SPACING_NS = 60 * NS_PER_S
RESULT_FILES = ("inventory.json", "final.json")
JSON_TIME = re.compile(rb'(_ns": ?)(\d+)')
CSV_TIMES = {"writes.csv": re.compile(rb"^()(\d+)", re.MULTILINE),
             "leases.csv": re.compile(rb"(^|,(?=\d+\n))(\d+)", re.MULTILINE)}


def thin_writer_log(lines: Iterable[bytes]) -> bytes:
    """Of consecutive accepted writes by one instance to one disk, keeps the first, the last, and
    one in each MIN_WRITE_SPACING_NS. Keeps every other row."""
    rows: dict[int, bytes] = {}
    # By disk: the writer, the time of its last kept write, and the index of a later write.
    runs: dict[bytes, tuple[list[bytes], int, int | None]] = {}
    for index, line in enumerate(lines):
        rows[index] = line
        fields = line.split(b",")
        if len(fields) < 8:  # The service is still writing this row.
            continue
        writer, kept_ns, removable_index = runs.pop(fields[2], ([], 0, None))
        if fields[1] != b"write" or fields[6] != b"accepted":
            continue
        time_ns = int(fields[0])
        if writer == fields[3:6] and removable_index is not None:
            del rows[removable_index]
        is_kept = writer != fields[3:6] or time_ns - kept_ns >= MIN_WRITE_SPACING_NS
        runs[fields[2]] = (fields[3:6], time_ns, None) if is_kept else (writer, kept_ns, index)
    return b"".join(rows.values())


def write_log_archive(directory: Path, archive_path: Path) -> None:
    """Precondition: the machine has not rebooted since it wrote the logs."""
    offset_ns = time.time_ns() - time.monotonic_ns()
    # The logs grow meanwhile, so all are read before the slow steps.
    contents = {(pattern, path): path.read_bytes()
                for pattern in (*LOG_PATTERNS, *RESULT_FILES, *UNCONVERTED_PATTERNS)
                for path in directory.glob(pattern)}
    with tarfile.TarFile.xzopen(archive_path, "w", preset=4) as archive:
        for (pattern, path), content in contents.items():
            if path.name == "writes.csv":
                content = thin_writer_log(io.BytesIO(content))
            if pattern not in UNCONVERTED_PATTERNS:
                content = CSV_TIMES.get(path.name, JSON_TIME).sub(
                    lambda match: b"%s%d" % (match[1], int(match[2]) + offset_ns), content)
            member = tarfile.TarInfo(str(path.relative_to(directory)))
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))


def merge_log_archives(archive_paths: list[Path], faults_path: Path,
                       output_directory: Path) -> None:
    with claim_output_directory(output_directory):
        work_directory = output_directory / "work"
        for path in archive_paths:
            subprocess.run(["tar", "-xf", path, "-C", work_directory], check=True)
        for name in RESULT_FILES:
            for path in work_directory.glob(name):  # final.json needs a quorum.
                shutil.copy(path, output_directory)
        (output_directory / "faults.jsonl").write_bytes(faults_path.read_bytes())
        merge_logs(output_directory)
