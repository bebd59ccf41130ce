"""What an operator sees of the records of disks, and which changes need a confirmation."""

import json

import pytest

from libvirt_guests import wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_running_domain import get_stored_xml, start_guest, take_snapshot, wait_for_write


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def list_images(lab, *arguments):
    disks = json.loads(lab.run_cli("disk", "list", "--json", *arguments).stdout)["disks"]
    return {disk["source"]: disk for disk in disks}


def test_superseded_image_is_listed_and_needs_replace_disk_after_a_removal(lab, tmp_path):
    xml, base = start_guest(lab, shutdown_timeout_ms=1)
    take_snapshot(lab, overlay := base.with_suffix(".snap"))
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    images = list_images(lab, "db")
    assert {source: (image["target"], image["role"], image["superseded_by"])
            for source, image in images.items()} == {
        str(base): ("vda", "backing", str(overlay)), str(overlay): ("vda", "top", None)}
    for command in (("disk", "list"), ("vm", "show", "db")):
        assert f"superseded by {overlay}" in lab.run_cli(*command).stdout

    (xml_path := tmp_path / "stale.xml").write_text(xml)
    refusal = lab.run_cli("vm", "set", "db", "--libvirt-xml-file", xml_path)
    assert refusal.returncode != 0 and "--replace-disk" in refusal.stderr
    assert lab.run_cli("vm", "remove", "db", "--wait").returncode == 0
    assert list_images(lab) == {}
    assert list_images(lab, "--all")[str(base)]["vm_removed"]

    addition = ("vm", "add", "db", "--memory-mib", 16, "--vcpus", 1, "--libvirt-xml-file", xml_path)
    assert "lacks the writes" in lab.run_cli(*addition).stderr
    overlay.unlink()
    assert lab.run_cli(*addition, "--replace-disk", "--wait").returncode == 0
    wait_for_write(base)


def test_superseded_image_under_another_name_starts_only_after_a_confirmation(lab, tmp_path):
    xml, base = start_guest(lab, shutdown_timeout_ms=1)
    take_snapshot(lab, overlay := base.with_suffix(".snap"))
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    assert lab.run_cli("vm", "remove", "db", "--wait").returncode == 0
    overlay.unlink()
    (link := base.with_suffix(".link")).symlink_to(base)
    (xml_path := tmp_path / "link.xml").write_text(xml.replace(str(base), str(link)))
    assert lab.run_cli("vm", "add", "db", "--memory-mib", 16, "--vcpus", 1,
                       "--libvirt-xml-file", xml_path).returncode == 0
    assert "qfence disk confirm db" in wait_for_state(lab, "db", "error")["reason"]
    assert lab.run_cli("disk", "confirm", "db", "--wait").returncode == 0
    wait_for_write(base)
