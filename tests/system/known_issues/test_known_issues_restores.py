"""Open bugs of guests in a restored cluster."""

import shutil

import pytest

from known_issue import check_promise, mark_known_issue, mark_slow, poll_condition
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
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
    """Returns the XML of db without that disk, and the path of its disk record."""
    # A SCSI disk is unplugged without the guest's cooperation.
    devices = f"""<controller type='scsi' model='virtio-scsi'/><disk type='file'>
        <source file='{create_file_guest(lab, "data")[1]}'/><target dev='sdb' bus='scsi'/></disk>"""
    xml, path = start_guest(lab, devices, max_restart=0, max_relocate=0)
    wait_until((record_path := path.parent / ".qfence-disks/db").exists)
    return xml.replace(devices, ""), record_path


def restore_guest(lab, tmp_path):
    """Restores tmp_path/backup, and returns the state in which the start of db ends."""
    restore_backup(lab, tmp_path / "restored", "--old-state-is-erased")
    return wait_until(
        lambda: (state := lab.get_vms("r1")["db"]["state"]) in ("running", "error") and state, 120)


@mark_known_issue("a disk record that cannot be replaced still names the old image")
def test_restore_notices_a_block_copy_whose_record_was_not_written(lab, tmp_path):
    _, record_path = start_guest_with_second_disk(lab)
    old_record = record_path.read_bytes()
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    copy_path = lab.cluster.hypervisor.get_home(lab.hosts["r2-h1"]) / "db.copy"
    run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", copy_path, "--wait", "--pivot")
    lab.inject("crash", hosts=["r1"])
    record_path.write_bytes(old_record)  # As a full file system leaves it.
    check_promise(restore_guest(lab, tmp_path) == "error")


@mark_known_issue("a restored VM gets a disk that was unplugged after the backup")
def test_restore_notices_an_unplugged_disk(lab, tmp_path):
    _, record_path = start_guest_with_second_disk(lab)
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    run_virsh(lab, "r1-h1", "detach-disk", "db", "sdb")
    wait_until(lambda: "data.img" not in record_path.read_text())
    check_promise(restore_guest(lab, tmp_path) == "error")


@mark_known_issue("a restore takes the pending removal of a disk for a lost change")
def test_restore_of_a_current_backup_starts_a_vm_with_a_pending_change(lab, tmp_path):
    xml, _ = start_guest_with_second_disk(lab)
    assert lab.send_request("POST", "/v1/vms/apply", {"vms": [{
        "name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml, "max_restart": 0,
        "max_relocate": 0}]}).is_ok
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    check_promise(restore_guest(lab, tmp_path) == "running")


@mark_known_issue("an old copy of a datastore's claim file kills the restored cluster's guests")
def test_claim_of_the_replaced_cluster_kills_no_guest(lab, root, tmp_path):
    add_directory(lab, root / "vms", "--wait")
    add_vm(lab, "db", make_guest(root / "vms", "db"))
    shutil.copy(root / "vms/.qfence/claim", root)
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    assert restore_guest(lab, tmp_path) == "running"
    (root / "claim").replace(root / "vms/.qfence/claim")
    check_promise(not poll_condition(lambda: not find_pids(lab, "db"), 5))
