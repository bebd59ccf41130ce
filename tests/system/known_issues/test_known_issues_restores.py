"""Open bugs of guests in a restored cluster."""

import pytest

from known_issue import check_promise, mark_known_issue, mark_slow
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state
from test_datastore_takeover import restore_backup
from test_datastores import add_directory, make_guest, run_checked
from test_datastores import root as storage_root
from test_running_domain import start_guest

pytestmark = mark_slow
root = storage_root


@pytest.fixture
def lab(start_unchecked_lab):
    return start_unchecked_lab(
        make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def start_guest_with_second_disk(lab):
    """Returns the XML of db without that disk, and the path of its label."""
    devices = f"""<controller type='scsi' model='virtio-scsi'/><disk type='file'>
        <source file='{create_file_guest(lab, "data")[1]}'/><target dev='sdb' bus='scsi'/></disk>"""
    xml, path = start_guest(lab, devices, max_restart=0, max_relocate=0)
    wait_until((record_path := path.parent / ".qfence/images" / path.name).exists)
    return xml.replace(devices, ""), record_path


def restore_guest(lab, tmp_path):
    """Restores tmp_path/backup, and returns the state in which the start of db ends."""
    restore_backup(lab, tmp_path / "restored", "--old-state-is-erased")
    return wait_until(
        lambda: (state := lab.get_vms("r1")["db"]["state"]) in ("running", "error") and state, 120)


@mark_known_issue("a label that cannot be replaced still names the old image")
def test_restore_notices_a_block_copy_whose_record_was_not_written(lab, tmp_path):
    _, record_path = start_guest_with_second_disk(lab)
    old_record = record_path.read_bytes()
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    copy_path = lab.cluster.hypervisor.get_home(lab.hosts["r2-h1"]) / "db.copy"
    run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", copy_path, "--wait", "--pivot")
    lab.inject("crash", hosts=["r1"])
    record_path.write_bytes(old_record)  # As a read-only or unreachable directory leaves it.
    check_promise(restore_guest(lab, tmp_path) == "error")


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
