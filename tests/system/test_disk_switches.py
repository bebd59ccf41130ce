"""No guest continues or restarts on another image than the one that it wrote last."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from journal_guests import (JournalGuest, create_nbd_overlay, make_nbd_snapshot_xml,
                            make_snapshot_command, serve_nbd_export)
from libvirt_guests import (add_vm, create_file_guest, find_pids, read_libvirt_version, run_virsh,
                            wait_for_state)
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_running_domain import start_guest, take_snapshot


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def start_journal_guest(guest, port=None):
    add_vm(guest.lab, "db", guest.make_xml(port), initial_hosts=["r1"], shutdown_timeout_ms=0)
    wait_for_state(guest.lab, "db", "running")
    guest.wait_for_writes()


def wait_for_snapshot_job(lab):
    status = lab.cluster.hypervisor.get_home(lab.hosts["r1-h1"]) / "run/libvirt/qemu/run/db.xml"
    wait_until(lambda: "async='snapshot'" in status.read_text())


def execute_qmp(lab, command, arguments):
    run_virsh(lab, "r1-h1", "qemu-monitor-command", "db",
              json.dumps({"execute": command, "arguments": arguments}))


@pytest.mark.parametrize("order", ["snapshot_first", "simultaneous"])
def test_migration_that_overlaps_a_snapshot_keeps_the_overlay(lab, order):
    guest = JournalGuest(lab, "db")
    libvirtd_pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    with (ThreadPoolExecutor() as executor, serve_nbd_export(guest.image) as (_, base_port),
          serve_nbd_export(create_nbd_overlay(guest.create_path("overlay"), base_port))
          as (overlay_server, overlay_port)):
        start_journal_guest(guest, base_port)
        overlay_server.send_signal(signal.SIGSTOP)
        if order == "simultaneous":
            os.kill(libvirtd_pid, signal.SIGSTOP)
        snapshot = executor.submit(run_virsh, lab, "r1-h1", make_snapshot_command("db"),
                                   xml=make_nbd_snapshot_xml(overlay_port))
        if order == "snapshot_first":
            wait_for_snapshot_job(lab)
        assert lab.send_request("POST", "/v1/vms/db/migrate", {"to": "r2-h1"}).is_ok
        for pid in (libvirtd_pid, overlay_server.pid):
            time.sleep(1.5)
            os.kill(pid, signal.SIGCONT)
        # If the migration gets libvirt's job first, the snapshot fails.
        assert not snapshot.exception() or order == "simultaneous"
        host = wait_for_state(lab, "db", "running")["host"]
        has_overlay = f"port='{overlay_port}'/>" in run_virsh(lab, host, "dumpxml", "db")
        assert has_overlay == (not snapshot.exception())
        guest.wait_for_writes()
        guest.assert_no_lost_write()


def create_overlay(guest):
    overlay = guest.create_path("overlay")
    subprocess.run(["qemu-img", "create", "-qu", "-fqcow2", "-Fraw", "-b", guest.image, overlay,
                    "8M"], check=True)
    overlay.chmod(0o666)
    return overlay


def list_snapshot_commands(overlay):
    """The commands of a libvirtd that dies before it saves the result of its snapshot."""
    # From version 10.0 on, a raw image has no format node.
    top_node = "libvirt-1-storage" if read_libvirt_version() >= (10,) else "libvirt-1-format"
    return [
        ("blockdev-add", {
            "driver": "qcow2", "node-name": "libvirt-2-format", "backing": None,
            "file": {"driver": "file", "node-name": "libvirt-2-storage",
                     "filename": str(overlay)}}),
        ("blockdev-snapshot", {"node": top_node, "overlay": "libvirt-2-format"})]


def forget_snapshot(guest, overlay):
    lab = guest.lab
    for command in list_snapshot_commands(overlay):
        execute_qmp(lab, *command)
    guest.wait_for_writes()
    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGKILL)


def test_definition_follows_a_switch_that_libvirtd_has_forgotten(lab):
    start_journal_guest(guest := JournalGuest(lab, "db"))
    forget_snapshot(guest, overlay := create_overlay(guest))
    wait_until(lambda: str(overlay) in (lab.get_vms()["db"].get("problem") or ""))
    guest.assert_no_lost_write()


@pytest.mark.parametrize("command", ["create /dev/stdin", "define /dev/stdin; start db"])
def test_no_other_host_starts_a_vm_whose_copy_runs(lab, command):
    guest = JournalGuest(lab, "db")
    with serve_nbd_export(guest.image) as (_, port):
        run_virsh(lab, "r1-h1", command, xml=guest.make_xml(port))
        pids = find_pids(lab, "db")
        add_vm(lab, "db", guest.make_xml(port), initial_hosts=["r1"], max_restart=0)
        vm = wait_until(lambda: (vm := lab.get_vms()["db"])["state"] in ("running", "error") and vm)
        assert vm["state"] == "error" and "an unmanaged domain db runs" in vm["reason"]
        assert find_pids(lab, "db") == pids


def test_restarts_after_the_backup_of_an_idle_disk(lab):
    _, base = start_guest(lab, shutdown_timeout_ms=0)
    run_virsh(lab, "r1-h1", "suspend", "db")
    take_snapshot(lab, overlay := base.with_suffix(".snap"))
    run_virsh(lab, "r1-h1", "blockcommit", "db", "vda", "--active", "--pivot", "--wait")
    wait_until(lambda: base.stat().st_mtime_ns > overlay.stat().st_mtime_ns)
    assert lab.run_cli("vm", "restart", "db", "--wait").returncode == 0


def test_inventory_from_before_an_unmanaged_block_copy_is_refused(lab):
    xml, path = create_file_guest(lab, "db")
    run_virsh(lab, "r1-h1", "create", "/dev/stdin", xml=xml)
    run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", f"{path}.copy", "--wait", "--pivot")
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    refusal = lab.send_request("POST", "/v1/vms/apply", {
        "vms": [{"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]})
    assert "writes would be lost" in refusal.parse_body()["error"]["message"]
