"""Open bugs of guests in a restored cluster."""

import pytest

from known_issue import check_promise, mark_known_issue, mark_slow
from libvirt_guests import add_vm, find_pids, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state
from test_datastores import add_directory, make_guest
from test_datastores import root as storage_root

pytestmark = mark_slow
root = storage_root


@pytest.fixture
def lab(start_unchecked_lab):
    return start_unchecked_lab(
        make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


@mark_known_issue("the first renewal of a daemon thaws its guests before it has probed the claim")
def test_frozen_guest_writes_nothing_after_a_takeover_while_its_daemon_was_down(lab, root):
    add_directory(lab, root / "vms", "--wait")
    add_vm(lab, "db", make_guest(root / "vms", "db"))
    wait_for_state(lab, "db", "running")
    (pid,), (image_path,) = find_pids(lab, "db"), (root / "vms").glob("db*")
    content = image_path.read_bytes()
    wait_until(lambda: image_path.read_bytes() != content, description="the guest's boot")
    lab.inject("crash", hosts=["all"], target="daemon")
    wait_until(lambda: get_process_state(pid) == "T" or not find_pids(lab, "db"))
    claim_path = root / "vms/.qfence/claim"
    (root / "claim").write_text(f"successor {claim_path.read_text().split()[1]}\n")
    (root / "claim").replace(claim_path)
    content = image_path.read_bytes()
    lab.inject("restart", hosts=["all"])
    wait_until(lambda: pid not in find_pids(lab, "db"), description="the exit of the guest")
    check_promise(image_path.read_bytes() == content)
