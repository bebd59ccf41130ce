"""A hung shutdown or libvirtd stops no other guest."""

import os
import signal

import pytest

from libvirt_guests import add_vm, create_file_guest, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


@pytest.fixture
def lab(start_lab):
    document = make_small_fleet(3, vm_count=1, hypervisor="libvirt", io_drain_ms=1000)
    document["vms"][0]["initial_hosts"] = ["r1"]
    return start_lab(document)


def wait_for_unresponsive_count(lab, count):
    wait_until(
        lambda: lab.get_json("/v1/status")["host_counts"]["hypervisor_unresponsive"] == count)


def test_changed_timeout_and_force_end_a_shutdown(lab):
    for name in ("changed", "forced"):
        add_vm(lab, name, create_file_guest(lab, name)[0], initial_hosts=["r1"],
               shutdown_timeout_ms=600_000)
        wait_for_state(lab, name, "running")
        assert lab.run_cli("vm", "disable", name).returncode == 0
        wait_for_state(lab, name, "stopping")
        if name == "forced":
            assert lab.send_request("POST", f"/v1/vms/{name}/disable", {"force": True}).is_ok
        else:
            assert lab.run_cli("vm", "set", name, "--shutdown-timeout-ms", 0).returncode == 0
        wait_for_state(lab, name, "stopped")
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set()
    assert "vm-1" not in evidence.get_interrupted_vms()


def test_host_with_a_hung_libvirtd_keeps_its_guests_and_gets_no_new_one(lab):
    libvirtd_pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    os.kill(libvirtd_pid, signal.SIGSTOP)
    wait_for_unresponsive_count(lab, 1)
    assert "libvirtd does not answer" in lab.run_cli("status").stdout
    add_vm(lab, "new", create_file_guest(lab, "new")[0], initial_hosts=["r1"])
    assert wait_for_state(lab, "new", "running")["host"] != "r1-h1"
    os.kill(libvirtd_pid, signal.SIGCONT)
    wait_for_unresponsive_count(lab, 0)
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set()
    assert "vm-1" not in evidence.get_interrupted_vms()
