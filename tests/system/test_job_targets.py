"""No block job or template's VM overwrites an image of another VM, and other jobs still run."""

import re
import subprocess

import pytest

from journal_guests import make_nbd_source, serve_nbd_export
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_disk_aliases import create_link, enable_hot_plug
from test_running_domain import get_stored_xml, start_guest, take_snapshot, wait_for_write


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def create_qcow2_image(path, size, *options):
    subprocess.run(["qemu-img", "create", "-qfqcow2", *options, path, str(size)], check=True)
    path.chmod(0o666)
    return path


def make_clone_xml(name, template):
    """Creates an overlay on `template`, and returns the XML of a guest on it."""
    overlay = create_qcow2_image(template.with_name(f"{name}.qcow2"), template.stat().st_size,
                                 "-Fraw", "-b", template)
    return make_domain_xml(name, f"""<disk type='file'><driver type='qcow2'/>
        <source file='{overlay}'/><target dev='vda' bus='virtio'/><backingStore type='file'>
        <format type='raw'/><source file='{template}'/><backingStore/></backingStore></disk>""")


def start_clone(lab, name, template, host):
    add_vm(lab, name, make_clone_xml(name, template), initial_hosts=[host], shutdown_timeout_ms=0)
    return wait_for_state(lab, name, "running")["epoch"]


def disable_vm(lab, name):
    assert lab.run_cli("vm", "disable", name, "--wait").returncode == 0


def assert_job_is_refused(lab, command, xml=""):
    pids = find_pids(lab, "db")
    result = subprocess.run(
        ["virsh", "-c", lab.cluster.hypervisor.get_uri(lab.hosts["r1-h1"]), command], input=xml,
        text=True, capture_output=True, check=False)
    assert result.returncode and re.search("qfence: .*VM web", result.stderr), result.stderr
    assert run_virsh(lab, "r1-h1", "domstate", "db") == ["running"] and find_pids(lab, "db") == pids


@pytest.mark.parametrize("image_format, state", [("raw", "stopped"), ("qcow2", "queued")])
def test_block_copy_does_not_overwrite_the_disk_of_a_vm_without_a_host(lab, image_format, state):
    start_guest(lab)
    xml, path = create_file_guest(lab, "web")
    path.write_bytes(b"d" * path.stat().st_size)
    if image_format == "qcow2":
        create_qcow2_image(path, path.stat().st_size)
    content = path.read_bytes()
    add_vm(lab, "web", xml.replace("cache=", f"type='{image_format}' cache="),
           **{"stopped": {"enabled": False}, "queued": {"memory_mib": 1 << 24}}[state])
    wait_for_state(lab, "web", state)
    assert_job_is_refused(
        lab, f"blockcopy db vda {create_link(path)} --reuse-external --format {image_format}")
    assert path.read_bytes() == content


@pytest.mark.parametrize("job", ["commit", "copy"])
def test_block_job_does_not_overwrite_the_template_of_a_disabled_vm(lab, job):
    _, template = create_file_guest(lab, "template")
    content = template.read_bytes()
    start_clone(lab, "web", template, "r2")
    disable_vm(lab, "web")
    if job == "commit":
        start_clone(lab, "db", template, "r1")
        wait_for_write(template.with_name("db.qcow2"))
        assert_job_is_refused(lab, "blockcommit db vda --active")
    else:
        wait_for_write(start_guest(lab)[1])
        assert_job_is_refused(lab, f"blockcopy db vda {template} --reuse-external --format raw")
    assert template.read_bytes() == content


def test_block_copy_does_not_overwrite_the_network_disk_of_another_vm(lab):
    _, source = start_guest(lab)
    (path := source.with_name("unit")).write_bytes(content := b"d" * source.stat().st_size)
    with serve_nbd_export(path) as (_, port):
        disk = f"""<disk type='network'><driver type='raw'/>{make_nbd_source(port)}
            <target dev='vda'/></disk>"""
        add_vm(lab, "web", make_domain_xml("web", disk), enabled=False)
        assert_job_is_refused(lab, "blockcopy db vda --xml /dev/stdin --reuse-external", disk)
    assert path.read_bytes() == content


def test_jobs_beside_a_shared_template_keep_their_guest(lab):
    xml, template = create_file_guest(lab, "template")
    content, size = template.read_bytes(), template.stat().st_size
    add_vm(lab, "template", xml, enabled=False)
    start_clone(lab, "web", template, "r2")
    epoch = start_clone(lab, "db", template, "r1")
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "blockcommit db vda --active")
    disable_vm(lab, "web")
    take_snapshot(lab, template.with_name("committed"))
    run_virsh(lab, "r1-h1", "blockcommit db vda --active --shallow --pivot")
    take_snapshot(lab, template.with_name("pulled"))
    run_virsh(lab, "r1-h1", f"blockpull db vda --base {template} --wait")
    copy = create_qcow2_image(template.with_name("copy"), size, "-Fraw", "-b", template)
    run_virsh(lab, "r1-h1",
              f"blockcopy db vda {copy} --shallow --reuse-external --format qcow2 --pivot")
    wait_until(lambda: str(copy) in (xml := get_stored_xml(lab)) and "<mirror" not in xml)
    wait_for_write(copy)
    assert lab.get_vms()["db"]["epoch"] == epoch and template.read_bytes() == content


def test_commit_into_a_read_only_template_fails_and_keeps_its_guest(lab):
    xml, template = create_file_guest(lab, "template")
    template.chmod(0o444)
    add_vm(lab, "template", xml, enabled=False)
    epoch = start_clone(lab, "db", template, "r1")
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "blockcommit db vda --active")
    wait_for_write(template.with_name("db.qcow2"))
    assert lab.get_vms()["db"]["epoch"] == epoch


def test_no_vm_gets_a_template_that_only_the_header_of_a_clone_names(lab):
    xml, template = create_file_guest(lab, "template")
    add_vm(lab, "db", re.sub("<backingStore.*</backingStore>", "", make_clone_xml("db", template),
                             flags=re.DOTALL), shutdown_timeout_ms=0)
    wait_for_state(lab, "db", "running")
    with pytest.raises(AssertionError, match="is a backing image of VM db"):
        add_vm(lab, "template", xml)
    run_virsh(lab, lab.get_vms()["db"]["host"], "blockpull db vda --wait")
    wait_until(lambda: str(template) not in lab.run_cli("disk", "list").stdout)
    add_vm(lab, "template", xml)
    wait_for_state(lab, "template", "running")


def test_two_guests_get_one_shareable_disk_by_hot_plug(lab):
    _, path = create_file_guest(lab, "quorum")
    for name, host in [("db", "r1-h1"), ("web", "r2-h1")]:
        add_vm(lab, name, enable_hot_plug(make_domain_xml(name, "")), initial_hosts=[host])
        wait_for_state(lab, name, "running")
        run_virsh(lab, host, f"attach-disk {name} {path} vda --mode shareable --cache none")
        wait_until(lambda: str(path) in get_stored_xml(lab, name))
