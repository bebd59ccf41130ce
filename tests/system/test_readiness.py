"""Placement follows what each libvirtd offers."""

import subprocess

from libvirt_guests import add_vm, create_file_guest, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path


def test_listing_has_the_networks_and_pools_of_the_libvirt_test_driver(tmp_path):
    offers = subprocess.run(
        [get_program_path("qfence-libvirt"), "--uri", "test:///default", "--lock-directory",
         tmp_path, "list-offers"], check=True, stdout=subprocess.PIPE, text=True).stdout
    assert {"network", "network default", "storage-pool",
            "storage-pool default-pool"} <= set(offers.splitlines())


def test_vm_check_names_the_hosts_that_lack_a_machine_type(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1, hypervisor="libvirt"))
    xml = create_file_guest(lab, "new")[0].replace("machine='pc'", "machine='pc-q35-99.0'")
    add_vm(lab, "new", xml, enabled=False)
    obstacle = "r1-h1, r2-h1, r3-h1: lacks machine-type pc-q35-99.0"
    wait_for_state(lab, "vm-1", "running")
    wait_until(lambda: lab.get_json("/v1/readiness")["vms"] == [
        {"name": "vm-1", "host_count": 3, "other_host_count": 2, "obstacles": []},
        {"name": "new", "host_count": 0, "other_host_count": 0, "obstacles": [obstacle]}], 120)
    assert obstacle in lab.run_cli("vm", "check", "new").stdout
    assert obstacle in lab.run_cli("doctor").stdout
    assert "does not exist" in lab.run_cli("vm", "check", "absent").stderr

    assert lab.run_cli("vm", "enable", "new").returncode == 0
    assert wait_for_state(lab, "new", "queued")["problem"] == (
        "no host can start it: r1-h1 lacks machine-type pc-q35-99.0")
