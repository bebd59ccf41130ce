"""A disk that is a volume of a storage pool counts also on a host whose pool has not listed it."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from known_issue import check_promise, mark_known_issue
from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_disk_aliases import wait_for_list_entry
from test_running_domain import run_hook, wait_for_write


def create_pools(lab):
    """Gives each host the pool vms, for the directory of create_file_guest()."""
    drivers = list(Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_storage.so"))
    if not drivers:
        pytest.skip("needs libvirt's storage driver")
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


@pytest.fixture
def lab(start_lab):
    return create_pools(
        start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500)))


def create_volume_guest(lab, name):
    """Returns its XML, the XML that names the volume's file, and that file. No pool lists it."""
    file_xml, path = create_file_guest(lab, name)
    return make_domain_xml(name, f"""<disk type='volume'><source pool='vms' volume='{path.name}'/>
        <target dev='vda' bus='virtio'/></disk>"""), file_xml, path


def test_vm_on_a_new_volume_fails_over_and_keeps_its_disk_from_another_vm(lab):
    xml, file_xml, path = create_volume_guest(lab, "db")
    add_vm(lab, "db", xml)  # It starts on the first host that reports the pool.
    host = wait_for_state(lab, "db", "running")["host"]
    other_host = next(name for name in lab.hosts if name != host)
    add_vm(lab, "web", file_xml.replace(">db<", ">web<"), initial_hosts=[other_host])
    vm = wait_until(lambda: (vm := lab.get_vms()["web"])["state"] == "error" and vm)
    assert "also writable by VM db" in vm["reason"]
    lab.inject("crash", hosts=[host])
    wait_until(lambda: (vm := lab.get_vms(via=other_host)["db"])["state"] == "running"
               and vm["host"] != host)
    wait_for_write(path)


def start_beside_damaged_image(lab):
    """Returns the VM db, once its start on an unlisted volume has ended."""
    xml, _, path = create_volume_guest(lab, "db")
    damaged_path = path.with_name("download.qcow2")
    subprocess.run(["qemu-img", "create", "-qfqcow2", damaged_path, "8M"], check=True)
    os.truncate(damaged_path, 80)
    add_vm(lab, "db", xml)
    return wait_until(lambda: (vm := lab.get_vms()["db"])["state"] in ("running", "error") and vm)


def test_failed_refresh_stops_the_pool_on_one_host_only(lab):
    vm = start_beside_damaged_image(lab)
    assert vm["state"] == "error" and "virsh pool-start vms" in vm["reason"]
    assert sum(not run_virsh(lab, host, "pool-list --name") for host in lab.hosts) == 1


def test_hook_compares_volumes_with_paths(lab):
    volume_xml, file_copy_xml, _ = create_volume_guest(lab, "db")
    volume_copy_xml, file_xml, path = create_volume_guest(lab, "web")
    add_vm(lab, "db", volume_xml, initial_hosts=["r1-h1"])
    add_vm(lab, "web", file_xml, initial_hosts=["r1-h1"])
    wait_for_list_entry(lab, "managed-domains", path)
    assert "VM db, so it would be" in run_hook(lab, "r2-h1", "copy", file_copy_xml).stderr
    assert "VM web, so it would be" in run_hook(lab, "r2-h1", "copy", volume_copy_xml).stderr
    assert run_hook(lab, "r2-h1", "other", create_volume_guest(lab, "other")[0]).returncode == 0


@mark_known_issue("a live migration to a host that has not listed the VM's volume fails")
def test_vm_migrates_to_a_host_that_has_not_listed_its_volume(lab):
    # libvirt migrates a disk on a local file system only if it is read-only.
    xml = create_volume_guest(lab, "db")[0].replace("</disk>", "<readonly/></disk>")
    add_vm(lab, "db", xml)
    source = wait_for_state(lab, "db", "running")["host"]
    target = next(host for host in lab.hosts if host != source)
    # The request is refused until the target has reported its pool.
    wait_until(lambda: lab.send_request("POST", "/v1/vms/db/migrate", {"to": target}).is_ok)
    wait_until(lambda: lab.get_vms()["db"]["host"] == target
               or "Storage volume not found" in str(lab.get_json("/v1/events")))
    check_promise(wait_for_state(lab, "db", "running")["host"] == target)


@mark_known_issue("the refresh for an unlisted volume stops a pool that has a damaged file")
def test_failed_refresh_stops_no_pool(lab):
    start_beside_damaged_image(lab)
    check_promise(all(run_virsh(lab, host, "pool-list --name") for host in lab.hosts))
