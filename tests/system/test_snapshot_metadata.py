"""libvirt's snapshots and checkpoints follow a VM to each host."""

import json
import os
import subprocess

import pytest

from journal_guests import (IMAGE_BYTES, JournalGuest, create_nbd_overlay, make_nbd_snapshot_xml,
                            serve_nbd_export)
from libvirt_guests import add_vm, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_datastores import run_checked
from test_running_domain import wait_for_failover


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def list_metadata(lab, host):
    return (run_virsh(lab, host, "snapshot-list db --name; snapshot-current db --name"),
            run_virsh(lab, host, "checkpoint-list db --topological --name"))


def run_backup(guest, host, name, previous_name=None):
    """Creates the checkpoint `name`, and returns the number of bytes that the backup has."""
    path = guest.create_path(name)
    increment = f"<incremental>{previous_name}</incremental>" if previous_name else ""
    path.with_suffix(".xml").write_text(f"<domaincheckpoint><name>{name}</name></domaincheckpoint>")
    run_virsh(guest.lab, host, f"backup-begin db /dev/stdin {path}.xml", xml=f"""<domainbackup>
        {increment}<disks><disk name='vda' type='file'><target file='{path}'/></disk></disks>
        </domainbackup>""")
    wait_until(lambda: "None" in run_virsh(guest.lab, host, "domjobinfo db"))
    extents = json.loads(subprocess.check_output(["qemu-img", "map", "-U", "--output=json", path]))
    return sum(extent["length"] for extent in extents
               if extent["present"] and extent["depth"] == 0)


def test_snapshots_and_incremental_backups_continue_on_each_host(lab):
    guest = JournalGuest(lab, "db")
    with (serve_nbd_export(guest.image) as (_, base_port),
          serve_nbd_export(create_nbd_overlay(guest.create_path("overlay"), base_port))
          as (_, overlay_port)):
        add_vm(lab, "db", guest.make_xml(base_port), initial_hosts=["r2"], shutdown_timeout_ms=0)
        wait_for_state(lab, "db", "running")
        run_virsh(lab, "r2-h1", "snapshot-create db /dev/stdin --reuse-external --disk-only",
                  xml=make_nbd_snapshot_xml(overlay_port).replace("<disks>",
                                                                  "<name>patch</name><disks>"))
        assert run_backup(guest, "r2-h1", "monday") == IMAGE_BYTES

        run_checked(lab, "vm", "migrate", "db", "--to", "r1-h1", "--wait")
        assert list_metadata(lab, "r1-h1") == (["patch", "patch"], ["monday"])
        guest.wait_for_writes()
        assert 0 < run_backup(guest, "r1-h1", "tuesday", "monday") < IMAGE_BYTES

        # A migration that fails leaves the metadata at its source.
        os.chmod(guest.serial_path.parent, 0)
        assert lab.run_cli("vm", "migrate", "db", "--to", "r3-h1", "--wait").returncode
        os.chmod(guest.serial_path.parent, 0o777)
        expected = (["patch", "patch"], ["monday", "tuesday"])
        wait_until(lambda: run_virsh(lab, "r1-h1", "snapshot-list db --name"))
        assert list_metadata(lab, "r1-h1") == expected

        assert list_metadata(lab, wait_for_failover(lab)["host"]) == expected
        guest.wait_for_writes()
        guest.assert_increasing_numbers()
