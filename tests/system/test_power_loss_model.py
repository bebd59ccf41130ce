"""The lab's power loss discards what was not synchronized, and the lab follows lease changes."""

import subprocess
import sys
from types import SimpleNamespace

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.preload import discard_unsynchronized_writes, install_preload

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.pwrite(descriptor, b"s" * 50000, 0)
os.fdatasync(descriptor)
os.pwrite(descriptor, b"u" * 60000, 10)
os.pwrite(descriptor, b"v", 20)
"""


def test_power_loss_restores_the_content_of_the_last_fsync(tmp_path):
    host = SimpleNamespace(name="h1", state_directory=tmp_path / "state", environment={})
    host.state_directory.mkdir()
    install_preload(SimpleNamespace(work_directory=tmp_path, hosts={"h1": host}))
    path = host.state_directory / "file"
    subprocess.run([sys.executable, "-c", WRITER, path], env=host.environment, check=True)
    assert path.stat().st_size == 60010
    discard_unsynchronized_writes(host)
    assert path.read_bytes() == b"s" * 50000


def test_lease_that_the_cli_raises_is_no_violation(start_lab):
    lab = start_lab(make_small_fleet(failover_delay_ms=0))
    assert lab.run_cli("cluster", "set", "lease_ms=20000").returncode == 0

    def has_longer_lease():
        rows = [line.split(",") for host in lab.cluster.hosts.values()
                for line in host.lease_log_path.read_text().splitlines()[1:-1]]
        return any(int(row[3]) - int(row[0]) > 15e9 for row in rows)
    wait_until(has_longer_lease)
