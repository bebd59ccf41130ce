"""Devices that Debian 12's libvirt lacks. `./run debian-13` runs these tests."""

import os
import signal
import subprocess

import pytest

from libvirt_guests import (add_vm, create_file_guest, find_pids, read_libvirt_version,
                            wait_for_state)
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


@pytest.fixture
def lab(start_lab):
    if read_libvirt_version() < (11, 2):
        pytest.skip("needs libvirt 11.2")
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def crash_guest(lab):
    """Returns the VM once it runs again, or is in error."""
    epoch = lab.get_vms()["db"]["epoch"]
    os.kill(*find_pids(lab, "db"), signal.SIGKILL)
    return wait_until(lambda: ((vm := lab.get_vms()["db"])["state"] == "error"
                               or vm["state"] == "running" and vm["epoch"] > epoch) and vm, 120)


def test_guest_with_a_throttle_filter_recovers_after_a_restart_of_libvirtd(lab):
    xml = create_file_guest(lab, "db")[0].replace("</disk>", """
        <throttlefilters><throttlefilter group='gold'/></throttlefilters></disk>""").replace(
        "<devices>", """<throttlegroups><throttlegroup><group_name>gold</group_name>
        <total_iops_sec>5000</total_iops_sec></throttlegroup></throttlegroups><devices>""")
    add_vm(lab, "db", xml, initial_hosts=["r1"])
    wait_for_state(lab, "db", "running")
    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGKILL)
    # A migration begins only after qfence has compared libvirt's disks with QEMU's.
    lab.run_cli("vm", "migrate", "db", "--wait")
    assert "other disks" not in lab.run_cli("events").stdout
    assert "problem" not in lab.get_vms()["db"]
    assert crash_guest(lab)["state"] == "running"


@pytest.mark.parametrize("kind", ["file", "dir"])
def test_tpm_with_a_source_keeps_its_state_after_its_deletion(lab, kind):
    xml, image = create_file_guest(lab, "db")
    source = image.with_suffix(".tpm")
    add_vm(lab, "db", xml.replace("</devices>", f"""<tpm model='tpm-tis'>
        <backend type='emulator' version='2.0'><source type='{kind}' path='{source}'/></backend>
        </tpm></devices>"""))
    assert "problem" not in wait_for_state(lab, "db", "running")
    wait_until(lambda: list(image.parent.glob(".qfence-db.tpm-*")))
    assert lab.run_cli("vm", "disable", "db", "--force", "--wait").returncode == 0
    state_path = source if kind == "file" else source / "tpm2-00.permall"
    state = state_path.read_bytes()
    state_path.unlink()
    assert lab.run_cli("vm", "enable", "db", "--wait").returncode == 0
    # Most of the file is keys and seeds. A boot changes a few counters.
    assert sum(old != new for old, new in zip(state, state_path.read_bytes())) < 100


def start_guest_with_data_file(lab):
    """Only the qcow2 header names the data file. Returns its XML as a raw disk, and the guest's."""
    xml, data_file = create_file_guest(lab, "db")
    image = data_file.with_suffix(".qcow2")
    content = data_file.read_bytes()
    subprocess.run(["qemu-img", "create", "-qfqcow2", f"-odata_file={data_file},data_file_raw=on",
                    image, str(len(content))], check=True)
    data_file.write_bytes(content)
    image.chmod(0o666)
    qcow2_xml = xml.replace(str(data_file), str(image)).replace("name='qemu'", "type='qcow2'")
    add_vm(lab, "db", qcow2_xml)
    assert "problem" not in wait_for_state(lab, "db", "running")
    assert f"{data_file} " in lab.run_cli("disk", "list", "db").stdout
    return xml, qcow2_xml, data_file


def accepts_vm(lab, xml):
    return lab.send_request("POST", "/v1/vms?dry_run=true", {
        "name": "copy", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}).is_ok


def test_data_file_outside_the_definition_has_one_writer(lab):
    assert not accepts_vm(lab, start_guest_with_data_file(lab)[0])


def test_data_file_in_the_definition_has_one_writer(lab):
    xml, qcow2_xml, data_file = start_guest_with_data_file(lab)
    image = data_file.with_suffix(".qcow2")
    assert lab.run_cli("vm", "disable", "db", "--force", "--wait").returncode == 0
    xml_path = image.with_suffix(".xml")
    xml_path.write_text(qcow2_xml.replace(f"{image}'/>", f"""{image}'>
        <dataStore type='file'><format type='raw'/><source file='{data_file}'/></dataStore></source>
        """))
    assert lab.run_cli("vm", "set", "db", "--libvirt-xml-file", xml_path).returncode == 0
    assert not accepts_vm(lab, xml)
    assert accepts_vm(lab, xml.replace(str(data_file), f"{data_file}.other"))
    assert lab.run_cli("vm", "enable", "db", "--wait").returncode == 0
    vm = crash_guest(lab)
    assert vm["state"] == "running" and "problem" not in vm
