"""A disk that is a volume of a storage pool counts also on a host whose pool has not listed it."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_disk_aliases import wait_for_list_entry
from test_running_domain import run_hook, wait_for_failover, wait_for_write


@pytest.fixture
def lab(start_lab):
    """Each host has the pool vms, for the directory of create_file_guest()."""
    drivers = list(Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_storage.so"))
    if not drivers:
        pytest.skip("needs libvirt's storage driver")
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    hypervisor = lab.cluster.hypervisor
    for host in lab.hosts.values():
        run_virsh(lab, host.name, "list")
        (hypervisor.get_home(host) / "drivers" / drivers[0].name).symlink_to(drivers[0])
        os.kill(hypervisor.get_libvirtd_pid(host), signal.SIGKILL)  # The lab restarts it.
    for host in lab.hosts.values():
        wait_until(lambda: not subprocess.run(
            ["virsh", "-c", hypervisor.get_uri(host), "pool-list"], capture_output=True).returncode)
        run_virsh(lab, host.name, "pool-create-as", "vms", "dir", "--target",
                  hypervisor.get_home(lab.hosts["r3-h1"]))
    return lab


def create_volume_guest(lab, name):
    """Returns its XML, the XML that names the volume's file, and that file. Only r1 lists it."""
    file_xml, path = create_file_guest(lab, name)
    run_virsh(lab, "r1-h1", "pool-refresh", "vms")
    return make_domain_xml(name, f"""<disk type='volume'><source pool='vms' volume='{path.name}'/>
        <target dev='vda' bus='virtio'/></disk>"""), file_xml, path


def test_vm_on_a_new_volume_fails_over_and_keeps_its_disk_from_another_vm(lab):
    xml, file_xml, path = create_volume_guest(lab, "db")
    add_vm(lab, "db", xml, initial_hosts=["r1-h1"])
    wait_for_state(lab, "db", "running")
    add_vm(lab, "web", file_xml.replace(">db<", ">web<"), initial_hosts=["r2"])
    vm = wait_until(lambda: (vm := lab.get_vms()["web"])["state"] == "error" and vm, 30)
    assert "VM db writes the same storage" in vm["reason"]
    assert wait_for_failover(lab)["state"] == "running"
    wait_for_write(path)


def test_hook_compares_volumes_with_paths(lab):
    volume_xml, file_copy_xml, _ = create_volume_guest(lab, "db")
    volume_copy_xml, file_xml, path = create_volume_guest(lab, "web")
    add_vm(lab, "db", volume_xml, initial_hosts=["r1-h1"])
    add_vm(lab, "web", file_xml, initial_hosts=["r1-h1"])
    wait_for_list_entry(lab, "managed-domains", path)
    assert "VM db, so it would be" in run_hook(lab, "r2-h1", "copy", file_copy_xml).stderr
    assert "VM web, so it would be" in run_hook(lab, "r2-h1", "copy", volume_copy_xml).stderr
    assert run_hook(lab, "r2-h1", "other", create_volume_guest(lab, "other")[0]).returncode == 0
