"""A restore neither trusts an obsolete source nor starts a VM on an obsolete image."""

import shutil

import pytest

from known_issue import check_promise, mark_known_issue
from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until

pytestmark = pytest.mark.xdist_group("restore")


def start_guest_with_pending_removal(lab):
    xml, _ = create_file_guest(lab, "pending")
    add_vm(lab, "pending", xml.replace("</devices>", f"""<disk type='file'><target dev='vdb'/>
        <source file='{create_file_guest(lab, "data")[1]}'/></disk></devices>"""))
    wait_for_state(lab, "pending", "running")
    assert lab.send_request("POST", "/v1/vms/apply", {"vms": [{
        "name": "pending", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]}).is_ok


def restore_in_place(lab, tmp_path):
    """Replaces the lab's cluster by the one that tmp_path/backup describes."""
    lab.inject("crash", hosts=["all"])
    assert lab.run_cli("cluster", "restore", lab.cluster.work_directory / "cluster.toml",
                       "--backup", tmp_path / "backup", "--output", tmp_path / "restored",
                       "--old-hosts-are-stopped", "--old-state-is-erased").returncode == 0
    for host in lab.hosts.values():
        shutil.rmtree(host.state_directory)
    shutil.copytree(tmp_path / "restored", lab.cluster.cluster_directory, dirs_exist_ok=True)
    del lab.cluster.client  # The next one reads the new CA certificate and token.
    lab.inject("restart", hosts=["all"])
    wait_until(lambda: lab.send_request("GET", "/v1/vms", via="r1").is_ok)


@pytest.fixture(scope="module")
def restored_lab(start_module_lab, tmp_path_factory):
    """After the backup, db was copied, diskless got a disk, and web was left as it was."""
    tmp_path = tmp_path_factory.mktemp("restore")
    lab = start_module_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    add_vm(lab, "diskless", make_domain_xml("diskless", "").replace(
        "</devices>", "</devices><features><acpi/></features>"), initial_hosts=["r1"])
    wait_for_state(lab, "diskless", "running")
    for name in ("web", "db"):
        xml, image = create_file_guest(lab, name)
        add_vm(lab, name, xml, initial_hosts=["r1"], max_restart=0, max_relocate=0)
        wait_for_state(lab, name, "running")
    start_guest_with_pending_removal(lab)
    assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    copy, record = image.with_suffix(".copy"), image.parent / ".qfence/images" / image.name
    run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", copy, "--wait", "--pivot")
    wait_until(lambda: bytes(copy) in record.read_bytes())
    run_virsh(lab, "r1-h1", "attach-disk", "diskless", create_file_guest(lab, "extra")[1], "vdb")

    restore_in_place(lab, tmp_path)
    return lab


def test_restore_starts_only_the_vm_whose_disks_the_backup_knows(restored_lab):
    wait_for_state(restored_lab, "web", "running")
    reason = wait_for_state(restored_lab, "db", "error")["reason"]
    assert "last wrote" in reason and "db.copy" in reason


def test_restore_of_a_current_backup_starts_a_vm_with_a_pending_change(restored_lab):
    wait_for_state(restored_lab, "pending", "running")


@mark_known_issue("a VM without a writable disk has no label")
def test_restore_notices_a_new_disk_of_a_vm_without_an_image_file(restored_lab):
    wait_until(lambda: restored_lab.get_vms()["diskless"]["state"] in ("running", "error"), 120)
    check_promise(restored_lab.get_vms()["diskless"]["state"] == "error")


def test_restore_exceeds_the_epochs_of_one_with_a_later_clock(direct_cluster, tmp_path):
    cluster, floor_path = direct_cluster, tmp_path / ".qfence-epoch-floor"
    cluster.start_new_cluster(1)
    cluster.get_json("cluster", "backup", tmp_path / "backup")
    (tmp_path / "derived.toml").write_text(
        cluster.run_cli("backup", "show", tmp_path / "backup", "--cluster-toml").stdout)

    def restore_backup(name):
        cluster.get_json("cluster", "restore", tmp_path / "derived.toml", "--backup",
                         tmp_path / "backup", "--output", tmp_path / name,
                         "--old-hosts-are-stopped")
        return int(floor_path.read_text())

    floor_an_hour_later = restore_backup("first") + 3_600_000 * 1024
    floor_path.write_text(f"{floor_an_hour_later}\n")
    assert restore_backup("second") > floor_an_hour_later


def test_stale_backup_does_not_count_a_removed_host_of_the_same_name(direct_cluster, tmp_path):
    cluster = direct_cluster
    cluster.start_new_cluster(3)
    cluster.stop_hosts(3)
    directory = cluster.get_host_directory(3)
    directory.rename(tmp_path / "removed")
    cluster.get_json("host", "remove", "h3")
    cluster.add_host(3)
    cluster.stop_hosts(1, 3)
    shutil.rmtree(directory)
    (tmp_path / "removed").rename(directory)
    cluster.start_hosts(3)
    wait_until(lambda: "quorum" in cluster.run_cli("status", "--json", via=3).stdout)

    result = cluster.get_json("cluster", "backup", tmp_path / "backup", "--stale")
    assert (result["answering_hosts"], result["may_lack_changes"]) == (["h2"], True)


def test_stale_backup_keeps_a_newer_file(direct_cluster, tmp_path):
    cluster, path = direct_cluster, tmp_path / "backup"
    cluster.start_new_cluster(3)
    cluster.stop_hosts(3)
    cluster.wait_for_hosts(1, 2)
    cluster.get_json("vm", "add", "db", "--memory-mib", 1, "--vcpus", 1)
    cluster.get_json("cluster", "backup", path)
    cluster.stop_hosts(1, 2)
    cluster.start_hosts(3)
    wait_until(lambda: "quorum" in cluster.run_cli("status", "--json", via=3).stdout)
    assert "restore that file" in cluster.run_cli("cluster", "backup", path, "--stale").stderr
    assert cluster.get_json("backup", "show", path)["vm_count"] == 1
