"""A VM restarts by itself during a memory snapshot, a block job or a backup."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from journal_guests import JournalGuest
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from test_disk_aliases import enable_hot_plug
from test_disk_switches import start_journal_guest
from test_running_domain import get_stored_xml, start_guest, take_snapshot, wait_for_failover


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def add_qemu_option(xml, option, value):
    return xml.replace("</domain>", f"""
        <q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
        <q:arg value='{option}'/><q:arg value='{value}'/></q:commandline></domain>""")


def kill_guest(lab):
    """Returns the epoch of the killed instance."""
    epoch = lab.get_vms(via="r2")["db"]["epoch"]
    os.kill(*find_pids(lab, "db"), signal.SIGKILL)
    return epoch


def wait_for_start(lab, epoch):
    """Returns the VM once a start after `epoch` has succeeded or has been refused."""
    return wait_until(lambda: (vm := lab.get_vms()["db"])["epoch"] > epoch
                      and vm["state"] in ("running", "error") and vm)


def assert_recovery(guest, vm):
    assert vm["state"] == "running", vm["reason"]
    guest.wait_for_writes()
    guest.assert_increasing_numbers()


@pytest.mark.parametrize("job", ["copy", "commit", "copy_without_daemon"])
def test_fails_over_during_a_block_job_that_is_not_ready(lab, job):
    guest = JournalGuest(lab, "db")
    with guest.image.open("ab") as image:
        image.write(b"d" * (40 << 20))  # More than a job copies before its bandwidth limit applies.
    start_journal_guest(guest)
    if job == "commit":
        take_snapshot(lab, guest.create_path("overlay"))
        run_virsh(lab, "r1-h1", "qemu-monitor-command", "--hmp", "db", "qemu-io -d "
                  '/machine/peripheral/virtio-disk0/virtio-backend "write 8M 40M"')
        run_virsh(lab, "r1-h1", "blockcommit db vda --active --bandwidth 1 --bytes")
    else:
        run_virsh(lab, "r1-h1",
                  f"blockcopy db vda {guest.create_path('copy')} --bandwidth 1 --bytes")
    wait_until(lambda: "<mirror" in get_stored_xml(lab))
    if job == "copy_without_daemon":
        lab.inject("crash", hosts=["r1"], target="daemon")
    with pytest.raises(subprocess.CalledProcessError):
        run_virsh(lab, "r1-h1", "blockjob db vda --pivot")
    guest.wait_for_writes()
    assert_recovery(guest, wait_for_failover(lab))


@pytest.mark.parametrize("option", ["--live", "--atomic"])
def test_restarts_after_its_guest_ends_in_a_memory_snapshot(lab, option):
    guest = JournalGuest(lab, "db")
    (pages := guest.create_path("pages")).write_bytes(os.urandom(12 << 20))
    add_vm(lab, "db", initial_hosts=["r1"], xml=add_qemu_option(
        guest.make_xml(), "-device", f"loader,file={pages},addr=0x200000,force-raw=on"))
    wait_for_state(lab, "db", "running")
    guest.wait_for_writes()
    # Nobody empties this pipe, so the transfer of the memory does not end.
    os.mkfifo(memory := guest.create_path("memory"))
    memory.chmod(0o666)
    with ThreadPoolExecutor() as executor, open(memory, "rb+", buffering=0) as pipe:
        executor.submit(run_virsh, lab, "r1-h1", "snapshot-create-as", "db", option,
                        "--no-metadata", "--memspec", memory, "--diskspec",
                        f"vda,file={guest.create_path('overlay')}")
        pipe.read(1)
        epoch = kill_guest(lab)
    assert_recovery(guest, wait_for_start(lab, epoch))


def test_fails_over_during_a_pull_mode_backup(lab):
    _, idle_image = create_file_guest(lab, "idle")
    start_guest(lab, f"<disk><source file='{idle_image}'/><target dev='vdb'/></disk>",
                shutdown_timeout_ms=0)
    run_virsh(lab, "r1-h1", "backup-begin db /dev/stdin", xml=f"""<domainbackup mode='pull'>
        <server transport='unix' socket='{idle_image}.socket'/></domainbackup>""")
    vm = wait_for_failover(lab)
    assert vm["state"] == "running", vm["reason"]
    (scratch,) = idle_image.parent.glob("idle.img.[0-9]*")
    wait_until(lambda: idle_image.stat().st_mtime_ns > scratch.stat().st_mtime_ns)
    assert lab.send_request("POST", "/v1/vms/db/restart", via="r2").is_ok
    vm = wait_until(lambda: (current := lab.get_vms(via="r2")["db"])["epoch"] > vm["epoch"]
                    and current["state"] in ("running", "error") and current)
    assert vm["state"] == "running", vm["reason"]


def test_vm_restarts_after_the_hot_plug_of_an_export_with_a_higher_epoch(lab):
    service = lab.cluster.block_service
    write_guest_image(service.get_image_path("db"))
    add_vm(lab, "db", enable_hot_plug(make_domain_xml("db")), initial_hosts=["r1"],
           storage_enforces_epochs=True, shutdown_timeout_ms=0, max_restart=0, max_relocate=0)
    epoch = wait_for_state(lab, "db", "running")["epoch"]
    ip_address, port = service.addresses[0].split(":")
    run_virsh(lab, "r1-h1", "attach-device", "db", "/dev/stdin", xml=f"""<disk type='network'>
        <source protocol='nbd' name='extra/epoch=99/host=r1-h1'>
        <host name='{ip_address}' port='{port}'/></source><target dev='vdb'/></disk>""")
    wait_until(lambda: "extra" in get_stored_xml(lab))
    assert lab.run_cli("vm", "restart", "db").returncode == 0
    vm = wait_for_start(lab, epoch)
    assert vm["state"] == "running", vm["reason"]
