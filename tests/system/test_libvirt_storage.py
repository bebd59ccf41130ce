"""Disk aliases, UEFI variables and TPM state of QEMU guests."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state

TPM = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>"


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=1000))


def get_refusal(lab, name, xml, **fields):
    add_vm(lab, name, xml, max_restart=0, max_relocate=0, initial_hosts=["r2"], **fields)
    return wait_for_state(lab, name, "error")["reason"]


def add_tpm(xml):
    return xml.replace("<devices>", "<devices>" + TPM)


def add_nvram(xml, directory):
    """QEMU maps its own BIOS and a variable store as it would map UEFI firmware."""
    path = directory / "variables.fd"
    path.write_bytes(bytes(4096))
    path.chmod(0o666)
    return xml.replace("</os>", f"""<nvram>{path}</nvram>
        <loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader></os>
        <features><acpi/></features>""")


def test_refuses_alias_of_disk_that_is_open_on_another_host(lab):
    xml, path = create_file_guest(lab, "owner")
    add_vm(lab, "owner", xml, initial_hosts=["r1"])
    epoch = wait_for_state(lab, "owner", "running")["epoch"]
    path.with_name("symbolic.img").symlink_to(path)
    path.with_name("hard.img").hardlink_to(path)
    for name in ("symbolic", "hard"):
        assert "also writable by VM owner" in get_refusal(lab, name, xml.replace("owner", name))
    (path.parent / "outer/inner").mkdir(parents=True)
    (link := path.parent / "outer/inner/link").symlink_to("..")
    assert "without '..'" in get_refusal(
        lab, "dots", xml.replace(str(path), f"{link}/../IMAGE").replace("owner", "dots").replace(
            "IMAGE", path.name))

    overlay_xml, overlay_path = create_file_guest(lab, "overlay")
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-u", "-F", "raw", "-b", path,
                    overlay_path, "1M"], check=True)
    overlay_xml = overlay_xml.replace("cache=", "type='qcow2' cache=")
    assert "also writable by VM owner" in get_refusal(lab, "overlay", overlay_xml)
    assert wait_for_state(lab, "owner", "running")["epoch"] == epoch


def test_refuses_firmware_state_that_a_failover_would_lose_or_not_drain(lab):
    local_directory = lab.cluster.hypervisor.get_home(lab.hosts["r2-h1"])
    nvram_xml = add_nvram(make_domain_xml("vm"), local_directory)
    tpm_xml = add_tpm(make_domain_xml("vm"))
    for name, xml in [("nvram", nvram_xml), ("tpm", tpm_xml)]:
        assert "shared file system" in get_refusal(lab, name, xml)
        assert "no epoch" in lab.send_request("POST", "/v1/vms", {
            "name": "other", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml,
            "storage_enforces_epochs": True}).parse_body()["error"]["message"]
        assert not find_pids(lab, name)

    xml = add_tpm(create_file_guest(lab, "legacy")[0])
    run_virsh(lab, "r2-h1", "define /dev/stdin; start legacy", xml=xml)
    assert "persistent_state='yes'" in get_refusal(lab, "legacy", xml, adopt_host="r2-h1")
    assert run_virsh(lab, "r2-h1", "list", "--name", "--persistent") == ["legacy"]


@pytest.fixture
def shared_tpm_directory(lab):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o777)
        for name, host in lab.hosts.items():
            run_virsh(lab, name, "list")  # Returns once libvirtd has created its directories.
            link = lab.cluster.hypervisor.get_home(host) / "libvirt" / "qemu" / "swtpm"
            link.symlink_to(directory)
        yield Path(directory)
        lab.stop()  # Until then, swtpm writes to the directory.


def test_tpm_state_survives_a_crash_and_its_emulator_is_fenced(lab, shared_tpm_directory):
    xml, path = create_file_guest(lab, "vm")
    add_vm(lab, "vm", add_tpm(add_nvram(xml, path.parent)), initial_hosts=["r1"])
    epoch = wait_for_state(lab, "vm", "running")["epoch"]
    (state_directory,) = shared_tpm_directory.glob("*/tpm2")
    (state_directory / "marker").touch()
    os.kill(*find_pids(lab, "vm"), signal.SIGKILL)
    wait_until(lambda: wait_for_state(lab, "vm", "running")["epoch"] > epoch)
    assert (state_directory / "marker").exists()

    hypervisor, host = lab.cluster.hypervisor, lab.hosts["r1-h1"]
    (pid_path,) = hypervisor.get_home(host).rglob("*-swtpm.pid")
    emulator_pid = int(pid_path.read_text())
    # Neither libvirtd nor the emulator itself can react to the exit of QEMU.
    for pid in (hypervisor.get_libvirtd_pid(host), emulator_pid):
        os.kill(pid, signal.SIGSTOP)
    lab.inject("partition", hosts=["r1"])
    wait_until(lambda: (vm := lab.get_vms(via="r2")["vm"])["state"] == "running"
               and vm["host"] != "r1-h1")
    assert get_process_state(emulator_pid) in "XZ"
    assert (state_directory / "marker").exists()


def test_start_restores_the_tpm_state_that_a_refused_copy_deleted(lab, shared_tpm_directory):
    xml, path = create_file_guest(lab, "vm")
    xml = add_tpm(xml).replace("</devices>", f"</devices><uuid>{'A1' * 16}</uuid>")
    add_vm(lab, "vm", xml, initial_hosts=["r1"], shutdown_timeout_ms=0)
    wait_for_state(lab, "vm", "running")
    (state_path,) = shared_tpm_directory.glob("*/tpm2/*.permall")
    state = state_path.read_bytes()
    wait_until(lambda: list(shared_tpm_directory.glob(".qfence-*.permall")))
    assert lab.run_cli("vm", "disable", "vm", "--wait").returncode == 0
    # The lab's libvirtd runs no hook, so a missing disk ends the start instead.
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=xml.replace(str(path), f"{path}.none"))
    assert not state_path.exists()
    assert lab.run_cli("vm", "enable", "vm", "--wait").returncode == 0
    # Most of the file is keys and seeds. A boot changes a few counters.
    assert sum(old != new for old, new in zip(state, state_path.read_bytes())) < 100
