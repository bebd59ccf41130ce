"""The revision of a VM's devices refuses a stale inventory, and is no change by itself."""

import pytest

from libvirt_guests import create_file_guest, run_virsh
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_running_domain import get_stored_xml, start_guest, take_snapshot


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def apply_definition(lab, xml, **fields):
    return lab.send_request("POST", "/v1/vms/apply", {
        **fields,
        "vms": [{"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]}).parse_body()


def test_repeated_inventory_is_unchanged_after_a_backup(lab):
    xml, path = start_guest(lab)
    take_snapshot(lab, overlay := path.with_suffix(".snap"))
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    run_virsh(lab, "r1-h1", "blockcommit", "db", "vda", "--active", "--pivot")
    wait_until(lambda: str(overlay) not in get_stored_xml(lab))
    apply_definition(lab, xml)
    assert apply_definition(lab, xml)["updated"] == []


def test_stale_inventory_is_refused_after_release_and_import(lab):
    xml, path = start_guest(lab)
    take_snapshot(lab, overlay := path.with_suffix(".snap"))
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    lab.run_cli("vm", "release", "db", "--wait")
    lab.run_cli("import", "libvirt", "--wait")
    assert "writes would be lost" in apply_definition(lab, xml)["error"]["message"]


@pytest.mark.parametrize("operation", ["copy", "snapshot", "none"])
def test_import_outdates_an_inventory_with_another_image(lab, operation):
    xml, path = create_file_guest(lab, "db")
    xml = xml.replace("</devices>", """<controller type='scsi' model='virtio-scsi'/>
        <disk device='cdrom'><target dev='sda' bus='scsi'/></disk></devices>""")
    run_virsh(lab, "r1-h1", "create", "/dev/stdin", xml=xml)
    if operation == "copy":
        run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", f"{path}.new", "--wait", "--pivot")
    elif operation == "snapshot":
        take_snapshot(lab, f"{path}.new")
    else:
        xml = xml.replace(str(path), f"{path}.new")
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    assert "writes would be lost" in apply_definition(lab, xml)["error"]["message"]
    assert apply_definition(lab, xml, replace_disks=True)["updated"] == ["db"]
