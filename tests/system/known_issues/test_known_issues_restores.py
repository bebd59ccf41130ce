"""Open bugs of guests in a restored cluster."""

import pytest

from known_issue import check_promise, mark_known_issue, mark_slow
from libvirt_guests import create_file_guest, run_virsh
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_datastore_takeover import restore_backup
from test_datastores import run_checked
from test_running_domain import start_guest

pytestmark = mark_slow


@pytest.fixture
def lab(start_unchecked_lab):
    return start_unchecked_lab(
        make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def start_guest_with_second_disk(lab):
    """Returns the XML of db without that disk, and the path of its disk record."""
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
    record_path.write_bytes(old_record)  # As a read-only or unreachable directory leaves it.
    check_promise(restore_guest(lab, tmp_path) == "error")
