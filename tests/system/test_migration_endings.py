"""However a libvirt migration ends, it neither reboots the guest nor changes its run state."""

import os
import select
import signal

import pytest

from journal_guests import JournalGuest, serve_nbd_export
from libvirt_guests import add_vm, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


@pytest.fixture
def guest(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500,
                                     lease_ms=60000))
    guest = JournalGuest(lab, "db")
    with serve_nbd_export(guest.image) as (_, port):
        xml = guest.make_xml(port, "<panic model='isa'/>").replace("</devices>", """</devices>
            <features><acpi/></features><on_crash>preserve</on_crash>
            <pm><suspend-to-mem enabled='yes'/></pm>""")
        add_vm(lab, "db", xml, initial_hosts=["r1"], ha=False)
        wait_for_state(lab, "db", "running")
        guest.wait_for_writes()
        yield guest


def test_guest_survives_the_death_of_libvirtd_at_the_exit_of_its_source(guest):
    lab = guest.lab
    libvirtd_pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    with open(os.pidfd_open(*find_pids(lab, "db"))) as source:
        assert lab.send_request("POST", "/v1/vms/db/migrate", {"to": "r2-h1"}).is_ok
        assert select.select([source], [], [], 120)[0]
    os.kill(libvirtd_pid, signal.SIGKILL)
    vm = wait_until(lambda: (vm := lab.get_vms()["db"])["state"] in ("running", "stopped") and vm)
    assert (vm["state"], vm["host"], vm["epoch"]) == ("running", "r2-h1", 2)
    guest.wait_for_writes()


def test_guest_survives_a_graceful_restart_of_libvirtd_at_the_start_of_its_target(guest):
    lab = guest.lab
    assert lab.send_request("POST", "/v1/vms/db/migrate", {"to": "r2-h1"}).is_ok
    wait_until(lambda: len(find_pids(lab, "db")) == 2 or lab.get_vms()["db"]["host"] == "r2-h1")
    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGTERM)
    vm = wait_until(lambda: (vm := lab.get_vms()["db"])["state"] in ("running", "stopped") and vm)
    assert vm["state"] == "running"
    guest.wait_for_writes()


@pytest.mark.parametrize("guest_state, command", [
    ("paused", "suspend db"),
    ("panicked", "qemu-monitor-command --hmp db 'o /b 0x505 1'"),
    ("suspended", "qemu-monitor-command --hmp db 'o /h 0x604 0x2400'")])
def test_migration_does_not_resume_a_stopped_guest(guest, guest_state, command):
    lab = guest.lab
    run_virsh(lab, "r1-h1", command)
    wait_until(lambda: lab.get_vms()["db"].get("guest_state") == guest_state)
    libvirt_state = run_virsh(lab, "r1-h1", "domstate", "db")
    assert lab.send_request("POST", "/v1/vms/db/migrate", {"to": "r2-h1"}).is_ok
    vm = wait_for_state(lab, "db", "running")
    assert run_virsh(lab, vm["host"], "domstate", "db") == libvirt_state
    wait_until(lambda: "resume it, or run `qfence vm relocate`" in lab.run_cli("events").stdout)
