"""Requests that arrive while a guest's memory is being transferred."""

import os

from known_issue import check_promise, mark_known_issue, mark_slow
from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from previous_release import use_previous_release
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_upgraded_hosts import upgrade_daemons


def start_lab_with_guest(start_lab):
    """The guest db on r1-h1 has 8 MiB of pages that a migration cannot skip."""
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=None))
    image_path = create_file_guest(lab, "firmware")[1]
    image_path.write_bytes(os.urandom(8 << 20))
    add_vm(lab, "db", make_domain_xml("db", "").replace("</domain>", f"""
        <q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'><q:arg value='-device'/>
        <q:arg value='loader,file={image_path},addr=0x200000,force-raw=on'/>
        </q:commandline></domain>"""), initial_hosts=["r1"])
    wait_for_state(lab, "db", "running")
    return lab


def begin_slow_migration(lab):
    assert lab.send_request("POST", "/v1/vms/db/migrate", {"bandwidth_mib_s": 1}).is_ok
    wait_until(lambda: lab.get_vms()["db"].get("migration", {}).get("remaining_mib"))


@mark_slow
def test_guest_of_the_previous_release_obeys_a_cancellation(start_lab):
    with use_previous_release():
        lab = start_lab_with_guest(start_lab)
    pids = find_pids(lab, "db")
    upgrade_daemons(lab)
    begin_slow_migration(lab)
    assert lab.send_request("POST", "/v1/vms/db/cancel-migration").is_ok
    assert wait_for_state(lab, "db", "running")["host"] == "r1-h1"
    assert find_pids(lab, "db") == pids


@mark_slow
@mark_known_issue("a guest that is suspended during its migration resumes on the target")
def test_guest_that_is_suspended_during_its_migration_stays_paused(start_lab):
    lab = start_lab_with_guest(start_lab)
    begin_slow_migration(lab)
    run_virsh(lab, "r1-h1", "suspend", "db")
    host = wait_for_state(lab, "db", "running")["host"]
    check_promise(run_virsh(lab, host, "domstate", "db") == ["paused"])
