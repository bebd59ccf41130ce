"""The lab restarts a libvirtd that crashes, as systemd does."""

import os
import signal
from contextlib import suppress

import pytest

from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_service import CRASH_MESSAGE
from qfence_lab.live import wait_until


@pytest.mark.filterwarnings("ignore:libvirtd crashed on r1-h1")
def test_lab_restarts_libvirtd_after_a_segmentation_fault(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))

    def find_libvirtd_pid():
        with suppress(OSError, ValueError):  # The pid file is being rewritten.
            return lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])

    os.kill(crashed_pid := wait_until(find_libvirtd_pid), signal.SIGSEGV)
    wait_until(lambda: find_libvirtd_pid() not in (None, crashed_pid), 30, "another libvirtd")
    assert CRASH_MESSAGE in (lab.hosts["r1-h1"].directory / "libvirtd.log").read_text()
