"""Open bugs that need a QEMU guest and a virsh command."""

import os
import signal
import subprocess
from contextlib import suppress

from known_issue import check_promise, mark_known_issue, poll_condition
from libvirt_guests import (add_vm, create_file_guest, find_pids, find_supervisor_pid, run_virsh,
                            wait_for_state)
from qfence_lab.live import wait_until
from qfence_lab.processes import send_signal
from test_disk_aliases import create_link
from test_running_domain import get_stored_xml, start_guest


def poll_for_start(lab, previous_epoch):
    return poll_condition(lambda: (vm := lab.get_vms()["db"])["state"] == "running"
                          and vm["epoch"] > previous_epoch, 8)


@mark_known_issue("`virsh snapshot-revert` fails and reboots the guest")
def test_revert_to_an_internal_snapshot_keeps_the_guest(start_guest_lab):
    lab = start_guest_lab()
    xml, raw_path = create_file_guest(lab, "db")
    path = raw_path.with_suffix(".qcow2")
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", raw_path, path], check=True)
    path.chmod(0o666)
    add_vm(lab, "db", xml.replace("db.img", path.name).replace("cache=", "type='qcow2' cache="))
    vm = wait_for_state(lab, "db", "running")
    run_virsh(lab, vm["host"], "snapshot-create-as", "db", "first")
    with suppress(subprocess.CalledProcessError):
        run_virsh(lab, vm["host"], "snapshot-revert", "db", "first")
    check_promise(not poll_condition(lambda: lab.get_vms()["db"]["epoch"] != vm["epoch"], 6))


@mark_known_issue("virsh commands that ask the QEMU of a hung supervisor hang")
def test_virsh_answers_while_the_supervisor_hangs(start_guest_lab):
    lab = start_guest_lab()
    start_guest(lab)
    host = lab.hosts["r1-h1"]
    pid = find_supervisor_pid(lab, "r1-h1")
    os.kill(pid, signal.SIGSTOP)
    with subprocess.Popen(["virsh", "-c", lab.cluster.hypervisor.get_uri(host),
                           "suspend", "db"]) as virsh:
        has_answered = poll_condition(lambda: virsh.poll() is not None, 6)
        send_signal(pid, signal.SIGCONT)
    check_promise(has_answered)


def apply_definition(lab, xml):
    return lab.send_request("POST", "/v1/vms/apply", {"vms": [
        {"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]})


@mark_known_issue("a pending disk that is hot-plugged by another path and target is stored twice")
def test_vm_restarts_after_the_hot_plug_of_its_pending_disk(start_guest_lab):
    lab = start_guest_lab()
    xml, _ = start_guest(lab)
    epoch, path = lab.get_vms()["db"]["epoch"], create_file_guest(lab, "data")[1]
    assert apply_definition(lab, xml.replace("</devices>", f"""<disk type='file'>
        <source file='{create_link(path)}'/><target dev='vdb'/></disk></devices>""")).is_ok
    run_virsh(lab, "r1-h1", "attach-disk", "db", path, "vdc")
    wait_until(lambda: str(path) in get_stored_xml(lab))
    os.kill(*find_pids(lab, "db"), signal.SIGKILL)
    check_promise(poll_for_start(lab, epoch))
