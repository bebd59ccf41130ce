"""An image has one writer under each of its names, also those that only qcow2 headers have."""

import re
import shutil
import subprocess

import pytest

from journal_guests import JournalGuest, serve_nbd_export
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from previous_release import use_previous_release
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_datastores import run_checked
from test_disk_aliases import create_link, remove_image_lock, wait_for_label, wait_for_list_entry
from test_running_domain import get_stored_xml, run_hook, start_guest
from test_upgraded_hosts import upgrade_daemons

pytestmark = pytest.mark.xdist_group("image_keys")


@pytest.fixture(scope="module")
def lab(start_module_lab):
    return start_module_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def add_qcow2_guest(lab, name, options, enabled=True):
    xml, path = create_file_guest(lab, name)
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-o", options, path, "1M"],
                   check=True)
    add_vm(lab, name, xml.replace("cache=", "type='qcow2' cache="), initial_hosts=["r1"],
           shutdown_timeout_ms=0, enabled=enabled)
    wait_for_state(lab, name, "running" if enabled else "stopped")


def add_clone(lab, name, template, enabled=True):
    add_qcow2_guest(lab, name, f"backing_file={template},backing_fmt=raw", enabled)


def add_linked_guest(lab, name, path, **fields):
    """The state cannot tell from the XML that the guest has the file `path`."""
    xml, own_path = create_file_guest(lab, name)
    add_vm(lab, name, xml.replace(str(own_path), str(create_link(path))), **fields)


def test_template_of_a_stopped_clone_is_written_by_no_vm_and_no_commit(lab):
    template = create_file_guest(lab, "template")[1]
    content = template.read_bytes()
    for name in ("stopped", "clone"):
        add_clone(lab, name, template)
    run_checked(lab, "vm", "disable", "stopped", "--wait")  # It then holds no image lock.
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "blockcommit", "clone", "vda", "--active", "--wait", "--pivot")
    run_checked(lab, "vm", "disable", "clone", "--wait")
    add_linked_guest(lab, "editor", template)
    assert "is a backing image of VM" in wait_for_state(lab, "editor", "error")["reason"]
    assert template.read_bytes() == content


def test_template_of_a_clone_that_has_not_run_is_written_by_no_vm(lab):
    template = create_file_guest(lab, "golden")[1]
    content = template.read_bytes()
    add_clone(lab, "unstarted", template, enabled=False)
    add_linked_guest(lab, "writer", template)
    assert "backing image of VM unstarted" in wait_for_state(lab, "writer", "error")["reason"]
    assert template.read_bytes() == content
    run_checked(lab, "vm", "enable", "unstarted", "--wait")


def test_pivot_fails_if_the_label_of_the_old_image_cannot_be_replaced(lab):
    xml, path = create_file_guest(lab, "labeled")
    add_vm(lab, "labeled", xml, initial_hosts=["r1"])
    wait_for_state(lab, "labeled", "running")
    label = path.parent / ".qfence/images" / path.name
    label.unlink()
    (label / "obstacle").mkdir(parents=True)  # Also root can neither replace nor truncate it.
    run_virsh(lab, "r1-h1", f"blockcopy labeled vda {path}.copy --wait")
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "blockjob labeled vda --pivot")
    assert re.search(f"top +{path} ", lab.run_cli("disk", "list", "labeled").stdout)
    shutil.rmtree(label)
    run_virsh(lab, "r1-h1", "blockjob labeled vda --pivot")
    wait_until(lambda: re.search(f"top +{path}.copy ",
                                 lab.run_cli("disk", "list", "labeled").stdout))


def test_data_file_that_only_a_header_names_goes_to_no_other_vm(lab):
    data = create_file_guest(lab, "data")[1]
    add_qcow2_guest(lab, "split", f"data_file={data}")
    add_linked_guest(lab, "intruder", data)
    assert "also writable by VM split" in wait_for_state(lab, "intruder", "error")["reason"]


def test_vm_starts_on_a_copy_of_its_local_base_but_not_on_other_data(lab):
    base, other = create_file_guest(lab, "base")[1], create_file_guest(lab, "other")[1]
    add_clone(lab, "overlay", base)
    wait_until(lambda: "content:" in lab.run_cli("disk", "list", "overlay").stdout)

    def restart_on_copy():
        """The lab's hosts share one file system, so a new file stands for another host's."""
        run_checked(lab, "vm", "disable", "overlay", "--wait")
        base.unlink()
        shutil.copy(other, base)
        return lab.run_cli("vm", "enable", "overlay", "--wait")

    assert restart_on_copy().returncode == 0
    with other.open("r+b") as image:
        image.seek(4096)
        image.write(b"other data")
    assert "but the VM's data is on content:" in restart_on_copy().stderr


def test_commit_into_a_local_base_pins_the_vm(lab):
    add_clone(lab, "merged", base := create_file_guest(lab, "merged-base")[1])
    run_virsh(lab, "r1-h1", "blockcommit", "merged", "vda", "--active", "--wait", "--pivot")
    wait_until(lambda: re.search(f"top +{base} .* local to r1-h1",
                                 lab.run_cli("disk", "list", "merged").stdout))


def test_domain_that_ran_before_a_vm_under_another_path_is_killed(lab):
    xml, path = create_file_guest(lab, "early")
    link = create_link(path)
    run_virsh(lab, "r2-h1", "create", "/dev/stdin",
              xml=xml.replace(">early<", ">unmanaged<").replace(str(path), str(link)))
    remove_image_lock(lab, path)
    add_vm(lab, "early", xml, initial_hosts=["r1"])
    wait_until(lambda: not find_pids(lab, "unmanaged"))
    wait_for_state(lab, "early", "running")


def test_hook_finds_another_state_directory_although_the_configuration_is_invalid(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", xml, initial_hosts=["r1"])
    wait_for_list_entry(lab, "managed-domains", path)
    state = lab.hosts["r2-h1"].state_directory
    config = state.with_name("qfenced.toml")
    lab.inject("crash", hosts=["r2"], target="daemon")
    moved_state = state.rename(state.with_name("moved"))
    lines = [line for line in config.read_text().splitlines() if "state_directory" not in line]
    config.write_text("\n".join([f'state_directory = "{moved_state}"', *lines]))
    lab.inject("restart", hosts=["r2"])
    wait_until(lambda: lab.send_request("GET", "/readyz", via="r2").is_ok)
    config.write_text("damaged")
    assert "VM db, so it would be a second copy" in run_hook(lab, "r2-h1", "copy", xml).stderr


def test_upgrade_refuses_aliases_throughout_and_labels_running_guests(start_lab):
    with use_previous_release():
        lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=20_000))
        xml, path = create_file_guest(lab, "db")
        add_vm(lab, "db", xml, initial_hosts=["r1"])
        wait_until((path.parent / ".qfence-disks/.owners" / path.name).exists)
    pids = find_pids(lab, "db")
    lab.inject("crash", hosts=["r2"], target="daemon")
    lab.inject("restart", hosts=["r2"])
    wait_until(lambda: lab.send_request("GET", "/readyz", via="r2").is_ok)
    add_linked_guest(lab, "alias", path, initial_hosts=["r2"])
    add_vm(lab, "web", create_file_guest(lab, "web")[0], initial_hosts=["r2"])
    assert "also used by VM db" in wait_for_state(lab, "alias", "error")["reason"]
    assert wait_for_state(lab, "web", "running")["host"] == "r2-h1"

    upgrade_daemons(lab)
    wait_for_label(path)
    wait_until(lambda: f"file:{path}" in lab.run_cli("disk", "list", "db").stdout)
    assert "also writable by VM db" in lab.run_cli("vm", "enable", "alias", "--wait").stderr
    assert find_pids(lab, "db") == pids


def test_hook_refuses_a_copy_of_a_vm_that_was_added_while_its_daemon_was_down(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    host = next(host for host in ("r2-h1", "r3-h1") if host != lab.get_leader())
    lab.inject("crash", hosts=[host], target="daemon")
    guest = JournalGuest(lab, "db")
    with serve_nbd_export(guest.image) as (_, port):
        add_vm(lab, "db", guest.make_xml(port), initial_hosts=["r1"])
        wait_for_state(lab, "db", "running")
        assert "the shared disk" in run_hook(lab, host, "copy", guest.make_xml(port)).stderr


def test_inventory_from_before_an_unmanaged_block_copy_and_restart_is_refused(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    xml, path = create_file_guest(lab, "db")
    run_virsh(lab, "r1-h1", f"create /dev/stdin; blockcopy db vda {path}.copy --wait --pivot; "
              "destroy db", xml=xml)
    run_virsh(lab, "r1-h1", "create /dev/stdin", xml=xml.replace(str(path), f"{path}.copy"))
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    assert f"{path}.copy" in get_stored_xml(lab)
    assert not lab.send_request("POST", "/v1/vms/apply", {
        "vms": [{"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]}).is_ok


def test_block_copy_does_not_overwrite_the_linked_disk_of_a_new_vm(lab):
    start_guest(lab)
    xml, path = create_file_guest(lab, "web")
    add_vm(lab, "web", xml.replace(str(path), str(create_link(path))), enabled=False)
    path.write_bytes(content := b"d" * path.stat().st_size)
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", f"blockcopy db vda {path} --reuse-external --format raw --wait")
    assert path.read_bytes() == content
