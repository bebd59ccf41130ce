"""After a restore, no VM starts on an image that it or another VM has changed since the backup."""

import re

import pytest

from ceph_cluster import POOL, start_ceph_cluster
from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from test_datastores import run_checked
from test_pool_volumes import create_pools, create_volume_guest
from test_rbd_fencing import declare_datastore
from test_restore_safety import restore_in_place
from test_running_domain import get_stored_xml

pytestmark = pytest.mark.xdist_group("image_labels")
FIELDS = {"initial_hosts": ["r1"], "shutdown_timeout_ms": 0}


@pytest.fixture(scope="module")
def ceph():
    with start_ceph_cluster() as cluster:
        yield cluster


def add_guests(lab, ceph):
    for name in ("rbd-copied", "rbd-unchanged", "rbd-recreated"):
        add_vm(lab, name, ceph.create_guest(name), **FIELDS)
    for name in ("export-covered", "export-unchanged"):
        write_guest_image(lab.cluster.block_service.get_image_path(name))
        # The lab's checker would expect an HA VM to run again after the crash before the restore.
        add_vm(lab, name, make_domain_xml(name), storage_enforces_epochs=True, ha=False, **FIELDS)
    for name in ("edited", "released", "renamed"):
        add_vm(lab, name, create_file_guest(lab, name)[0], **FIELDS)
    add_vm(lab, "volume", create_volume_guest(lab, "volume")[0], **FIELDS)
    for name in lab.get_vms():
        wait_for_state(lab, name, "running")


def copy_disk(lab, name, path):
    host = lab.get_vms().get(name, {"host": "r1-h1"})["host"]
    run_virsh(lab, host, "blockcopy", name, "vda", path, "--wait", "--pivot", "--transient-job")


def change_disks(lab, ceph, directory):
    for name in ("rbd-copied", "volume"):
        copy_disk(lab, name, directory / f"{name}.copy")
    run_virsh(lab, "r1-h1", "snapshot-create-as", "export-covered", "--disk-only", "--no-metadata",
              "--diskspec", f"vda,snapshot=external,file={directory}/export-covered.copy")

    run_checked(lab, "vm", "disable", "edited", "--wait")
    write_guest_image(path := directory / "edited.copy")
    path.chmod(0o666)
    (xml_path := directory / "edited.xml").write_text(
        re.sub(r"file=.[^'\"]*.", f"file='{path}'", get_stored_xml(lab, "edited")))
    run_checked(lab, "vm", "set", "edited", "--libvirt-xml-file", xml_path, "--replace-disk")
    run_checked(lab, "vm", "enable", "edited", "--wait")

    run_checked(lab, "vm", "release", "released", "--wait")
    copy_disk(lab, "released", directory / "released.copy")
    run_checked(lab, "import", "libvirt", "released", "--wait")

    xml = get_stored_xml(lab, "renamed").replace(">renamed<", ">successor<")
    run_checked(lab, "vm", "disable", "renamed", "--wait")
    assert lab.send_request("DELETE", "/v1/vms/renamed").is_ok
    add_vm(lab, "successor", xml, **FIELDS)
    wait_for_state(lab, "successor", "running")
    copy_disk(lab, "successor", directory / "successor.copy")
    for name in ("rbd-copied", "volume", "export-covered", "successor"):
        wait_until(lambda: ".copy" in get_stored_xml(lab, name)
                   and "<mirror" not in get_stored_xml(lab, name))

    run_checked(lab, "vm", "disable", "rbd-recreated", "--wait")
    ceph.run_command("rbd", "rename", f"{POOL}/rbd-recreated", f"{POOL}/old")
    ceph.create_guest("rbd-recreated")


@pytest.fixture(scope="module")
def lab(start_module_lab, ceph, tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("labels")
    lab = start_module_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    directory = lab.cluster.hypervisor.get_home(lab.hosts["r2-h1"])
    create_pools(lab)
    declare_datastore(lab, ceph)
    add_guests(lab, ceph)
    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    change_disks(lab, ceph, directory)
    restore_in_place(lab, tmp_path)
    return create_pools(lab)  # The reboots have removed them.


@pytest.mark.parametrize("name", ["rbd-unchanged", "export-unchanged"])
def test_vm_with_unchanged_disks_starts(lab, name):
    wait_for_state(lab, name, "running")


@pytest.mark.parametrize("name", ["rbd-copied", "export-covered", "volume", "edited", "released"])
def test_vm_does_not_start_on_the_image_that_it_left(lab, name):
    vm = wait_for_state(lab, name, "stopped" if name == "export-covered" else "error")
    assert re.search(rf"last wrote \S*/{name}.copy", vm["reason"])


def test_vm_does_not_start_on_the_image_that_it_left_under_another_name(lab):
    assert "VM successor" in wait_for_state(lab, "renamed", "error")["reason"]


def test_other_rbd_image_of_the_same_name_needs_a_confirmation(lab):
    assert "but the VM's data is on rbd:" in wait_for_state(lab, "rbd-recreated", "error")["reason"]
    run_checked(lab, "disk", "confirm", "rbd-recreated")
    wait_for_state(lab, "rbd-recreated", "running")
