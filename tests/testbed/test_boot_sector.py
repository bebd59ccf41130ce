"""The testbed's boot sector guest, in a QEMU without a host around it."""

import json
import shutil
import subprocess

import pytest

from qfence_testbed.records import FAILED_READ_FLAG, RING_END, RecordLog, read_records
from qfence_testbed.system import SOURCE_DIRECTORY, run_command, wait_until


@pytest.mark.skipif(not all(map(shutil.which, ("nasm", "qemu-system-x86_64"))),
                    reason="needs nasm and QEMU")
@pytest.mark.parametrize("failing_sector, expected_count", [(1000, 0), (40, FAILED_READ_FLAG)])
def test_records_show_whether_the_first_read_failed(tmp_path, failing_sector, expected_count):
    path = tmp_path / "disk"
    run_command("nasm", "-o", path, SOURCE_DIRECTORY / "guest/boot_sector.asm")
    run_command("truncate", "--size=1M", path)
    log = RecordLog(tmp_path / "records.csv")

    def read_error_counts():
        log.log_change(bytes(RING_END), path.read_bytes()[:RING_END])
        return {record.error_count for record in read_records(tmp_path / "records.csv")}

    disk = {"node-name": "disk", "driver": "raw", "file": {
        "driver": "blkdebug",
        "inject-error": [{"event": "read_aio", "sector": failing_sector, "once": True}],
        "image": {"driver": "file", "filename": str(path)}}}
    with subprocess.Popen(["qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none",
                           "-m", "32", "-blockdev", json.dumps(disk),
                           "-device", "virtio-blk-pci,drive=disk"]) as process:
        try:
            wait_until(read_error_counts, "the guest writes", 60)
        finally:
            process.kill()
    assert read_error_counts() == {expected_count}
