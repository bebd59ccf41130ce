"""`virsh blockpull` leaves a managed guest running."""

import pytest

from known_issue import mark_slow
from libvirt_guests import run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from test_running_domain import start_guest, take_snapshot, wait_for_write


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))


@mark_slow
def test_repeated_pulls_restart_no_guest(lab):
    _, path = start_guest(lab)
    epoch = wait_for_state(lab, "db", "running")["epoch"]
    for index in range(25):
        take_snapshot(lab, overlay := path.with_suffix(f".{index}"))
        run_virsh(lab, "r1-h1", "blockpull", "db", "vda", "--wait")
    wait_for_write(overlay)
    assert wait_for_state(lab, "db", "running")["epoch"] == epoch
