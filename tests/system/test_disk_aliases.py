"""No hot-plug, and no start through virsh, gives a VM's disk a second writer."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from journal_guests import make_nbd_source, serve_nbd_export
from known_issue import poll_condition
from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_running_domain import get_stored_xml, run_hook, start_guest


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def wait_for_list_entry(lab, file_name, text):
    wait_until(lambda: any(str(text).encode() in path.read_bytes()
                           for path in lab.hosts["r2-h1"].directory.rglob(file_name)))


def wait_for_label(path):
    wait_until((path.parent / ".qfence/images" / path.name).exists)


def enable_hot_plug(xml):
    return xml.replace("<os>", "<features><acpi/></features><os>")


def remove_image_lock(lab, path):
    """A new file at `path` has no image lock, like a block device that another host writes."""
    path.unlink()
    create_file_guest(lab, path.stem)


def create_link(path):
    link = path.with_suffix(".link")
    link.symlink_to(path)
    return link


def test_hot_plug_of_an_alias_is_refused_while_another_vm_has_the_disk(lab):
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

    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r2-h1", "attach-disk", "web", link, "vda")
    assert run_virsh(lab, "r2-h1", "domstate web; domblklist web") == ["running"]
    assert str(link) not in get_stored_xml(lab, "web")

    assert lab.run_cli("vm", "disable", "db", "--wait").returncode == 0
    assert lab.run_cli("vm", "remove", "db").returncode == 0
    run_virsh(lab, "r2-h1", "attach-disk", "web", link, "vda")
    wait_until(lambda: str(link) in get_stored_xml(lab, "web"))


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
    os.mkfifo(device := path.with_name("device"))  # Like a block device, it has no label.
    with ThreadPoolExecutor() as executor:
        device_hook = executor.submit(run_hook, lab, "r2-h1", "copy",
                                      xml.replace(str(path), str(device)))
        wait_until(lambda: lab.get_vms(via="r1")["db"]["state"] == "running")
        # Until the file has its label, only QEMU's image lock refuses a copy.
        with pytest.raises(subprocess.CalledProcessError):
            run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=xml.replace(">db<", ">copy<"))
        wait_for_label(path)
        refusal = run_hook(lab, "r2-h1", "copy", xml)
    device_refusal = device_hook.result()
    assert refusal.returncode and "last written by VM db" in refusal.stderr
    assert device_refusal.returncode and "writes datastore san" in device_refusal.stderr
    assert run_hook(lab, "r2-h1", "autostart", create_file_guest(lab, "other")[0]).returncode == 0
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


@pytest.mark.parametrize("has_lock", [False, True])
def test_block_copy_does_not_overwrite_the_disk_of_another_vm(lab, has_lock):
    _, path = start_guest(lab)
    add_vm(lab, "web", create_file_guest(lab, "web")[0], initial_hosts=["r2"])
    epoch = wait_for_state(lab, "web", "running")["epoch"]
    wait_for_list_entry(lab, "managed-domains", path)
    run_virsh(lab, "r1-h1", "suspend", "db")
    if not has_lock:
        remove_image_lock(lab, path)
    path.write_bytes(content := b"d" * path.stat().st_size)
    with suppress(subprocess.CalledProcessError):
        run_virsh(lab, "r2-h1", "blockcopy", "web", "vda", create_link(path), "--reuse-external",
                  "--format", "raw")
    assert not poll_condition(lambda: path.read_bytes() != content, 5)
    assert wait_for_state(lab, "web", "running")["epoch"] == epoch


def test_simultaneous_hot_plugs_give_a_disk_one_writer(lab):
    guests = {"db": "r1-h1", "web": "r2-h1"}
    for name, host in guests.items():
        add_vm(lab, name, enable_hot_plug(make_domain_xml(name, "")), initial_hosts=[host])
        wait_for_state(lab, name, "running")
    with (serve_nbd_export(create_file_guest(lab, "data")[1]) as (_, port),
          ThreadPoolExecutor() as executor):
        disk = f"<disk type='network'>{make_nbd_source(port)}<target dev='vda'/></disk>"
        hot_plugs = [executor.submit(run_virsh, lab, host, "attach-device", name, "/dev/stdin",
                                     xml=disk) for name, host in guests.items()]
    has_disk = [not hot_plug.exception() for hot_plug in hot_plugs]
    assert sorted(has_disk) == [False, True]
    wait_until(lambda: has_disk == [str(port) in get_stored_xml(lab, name) for name in guests])


@pytest.mark.parametrize("file_name", ["state/managed-domains", "qfenced.toml"])
def test_hook_refuses_a_copy_although_a_file_is_damaged(lab, file_name):
    xml, path = start_guest(lab)
    wait_for_list_entry(lab, "managed-domains", path)
    for host in ("r1-h1", "r2-h1"):
        (lab.hosts[host].state_directory.parent / file_name).write_text("damaged")
    assert "VM db, so it would be a second copy" in run_hook(lab, "r2-h1", "copy", xml).stderr
    assert run_hook(lab, "r2-h1", "other", create_file_guest(lab, "other")[0]).returncode == 0
    assert run_hook(lab, "r1-h1", "db", xml).returncode == 0, "its supervisor may start it"


@pytest.mark.parametrize("file_name, message", [
    ("state/managed-domains", "is damaged"), ("qfenced.toml", "it would be a second copy")])
def test_hook_without_daemon_refuses_a_copy_although_a_file_is_damaged(lab, file_name, message):
    xml, path = start_guest(lab)
    wait_for_list_entry(lab, "managed-domains", path)
    lab.inject("crash", hosts=["r2"], target="daemon")
    assert run_hook(lab, "r2-h1", "copy", xml).returncode
    (lab.hosts["r2-h1"].state_directory.parent / file_name).write_text("damaged")
    refusal = run_hook(lab, "r2-h1", "copy", xml)
    assert refusal.returncode and message in refusal.stderr


def test_hook_without_daemon_refuses_a_new_vm_and_admits_a_removed_one(lab):
    removed_xml, removed_path = create_file_guest(lab, "removed")
    add_vm(lab, "removed", removed_xml, initial_hosts=["r1"], shutdown_timeout_ms=0)
    wait_for_label(removed_path)
    wait_for_state(lab, "removed", "running")
    assert lab.run_cli("vm", "release", "removed", "--wait").returncode == 0
    add_vm(lab, "latest", make_domain_xml("latest", ""), enabled=False)
    wait_for_list_entry(lab, "managed-domains", "latest")
    lab.inject("crash", hosts=["r2"], target="daemon")
    xml, path = create_file_guest(lab, "db")
    assert lab.send_request("POST", "/v1/vms", {
        "name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml, "initial_hosts": ["r1"]},
        via="r1").is_ok
    wait_for_label(path)
    assert run_hook(lab, "r2-h1", "removed", removed_xml).returncode == 0
    assert "last written by VM db" in run_hook(lab, "r2-h1", "copy", xml).stderr
