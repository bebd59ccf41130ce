"""No hot-plug, and no start through virsh, gives a VM's disk a second writer."""

import pytest

from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_running_domain import get_stored_xml, run_hook


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def wait_for_list_entry(lab, file_name, text):
    wait_until(lambda: any(str(text).encode() in path.read_bytes()
                           for path in lab.hosts["r2-h1"].directory.rglob(file_name)))


def test_guest_is_paused_while_its_hot_plugged_disk_is_an_alias(lab):
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", xml, initial_hosts=["r1"], shutdown_timeout_ms=0)
    add_vm(lab, "web", initial_hosts=["r2"],
           xml=make_domain_xml("web", "").replace("<os>", "<features><acpi/></features><os>"))
    for name in ("db", "web"):
        wait_for_state(lab, name, "running")
    wait_for_list_entry(lab, "managed-domains", path)
    # A new file at that path has no image lock, like a block device that another host writes.
    path.unlink()
    create_file_guest(lab, "db")
    link = path.with_suffix(".link")
    link.symlink_to(path)

    run_virsh(lab, "r2-h1", "attach-disk", "web", link, "vda")
    wait_until(lambda: "VM db writes the same storage" in lab.get_vms()["web"].get("problem", ""))
    wait_until(lambda: run_virsh(lab, "r2-h1", "domstate", "web") == ["paused"])
    assert str(link) not in get_stored_xml(lab, "web")

    assert lab.send_request("POST", "/v1/vms/db/disable").is_ok
    wait_until(lambda: run_virsh(lab, "r2-h1", "domstate", "web") == ["running"])
    assert str(link) in get_stored_xml(lab, "web")


def test_hook_admits_writer_of_datastore_only_with_a_current_list(lab):
    xml, path = create_file_guest(lab, "db")
    assert lab.send_request("POST", "/v1/datastores", {
        "name": "san", "type": "shared", "path": str(path.parent)}).is_ok
    add_vm(lab, "first", make_domain_xml("first", ""), initial_hosts=["r1"])
    wait_for_list_entry(lab, "managed-domains", "first")
    assert run_hook(lab, "r2-h1", "copy", xml).returncode == 0

    lab.inject("crash", hosts=["r2"], target="daemon")
    assert lab.send_request("POST", "/v1/vms", {
        "name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}, via="r1").is_ok
    refusal = run_hook(lab, "r2-h1", "copy", xml)
    assert refusal.returncode and "writes datastore san" in refusal.stderr
    assert run_hook(lab, "r2-h1", "local", xml.replace(str(path), "/local.img")).returncode == 0


def test_hook_refuses_link_to_disk_of_vm(lab):
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", xml, initial_hosts=["r1"])
    wait_for_list_entry(lab, "managed-domains", path)
    link = path.with_suffix(".link")
    link.symlink_to(path)
    assert "VM db" in run_hook(lab, "r2-h1", "copy", xml.replace(str(path), str(link))).stderr


def test_remedy_for_a_persistent_definition_keeps_the_tpm_state(lab):
    xml, _ = create_file_guest(lab, "db")
    for host in lab.hosts:
        run_virsh(lab, host, "define", "/dev/stdin", xml=xml)
    add_vm(lab, "db", xml, max_restart=0, max_relocate=0)
    assert "--keep-tpm db" in wait_for_state(lab, "db", "error")["reason"]
