"""Backups that cross releases start no VM that had to stay stopped."""

import pytest

from libvirt_guests import wait_for_state
from previous_release import COMMITS, use_release
from qfence_lab.fleet import make_small_fleet
from test_datastore_takeover import restore_backup
from test_datastores import run_checked


@pytest.mark.parametrize("release", COMMITS)
def test_restore_of_an_earlier_backup_starts_only_ha_vms(start_lab, tmp_path, release):
    document = make_small_fleet(3, vm_count=1)
    document["vms"][0]["ha"] = False
    with use_release(release):
        lab = start_lab(document)
        run_checked(lab, "vm", "add", "db", "--memory-mib", 16, "--vcpus", 1, "--wait")
        # A backup of 0.4.0 has no last hosts, and a restored host repeats its incarnation numbers.
        # The checker would take its new lease for the old one if a VM restarted on another host.
        for name, vm in lab.get_vms().items():
            run_checked(lab, "rule", "add", "required-location", name, "--vms", name,
                        "--hosts", vm["host"])
        lab.inject("kill_vm", vms=["vm-1"])
        wait_for_state(lab, "vm-1", "stopped")
        run_checked(lab, "cluster", "backup", tmp_path / "backup")
    restore_backup(lab, tmp_path / "restored")
    vms = lab.get_vms("r1")
    assert vms["vm-1"]["state"] == "stopped" and vms["db"]["state"] != "stopped"
    run_checked(lab, "vm", "enable", "vm-1", "--wait")
    wait_for_state(lab, "db", "running")
