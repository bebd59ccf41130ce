"""The hook and qfenced tell a second copy of a VM from an unrelated domain."""

import fcntl
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from test_disk_aliases import wait_for_list_entry
from test_running_domain import run_hook, start_guest


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def get_runtime_path(lab, key):
    config = next(lab.hosts["r2-h1"].directory.rglob("qfenced.toml")).read_text()
    return Path(re.search(f'{key} = "(.*)"', config)[1])


def start_copy_and_wait_for_kill(lab, xml, path):
    # A new file at that path has no image lock, like a block device that another host writes.
    path.unlink()
    create_file_guest(lab, "db")
    with suppress(subprocess.CalledProcessError):  # The lab's libvirtd runs no hook.
        run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=xml.replace(">db<", ">copy<"))
    wait_until(lambda: not find_pids(lab, "copy"), 20)


@pytest.mark.parametrize("linked_domain", ["db", "copy"])
def test_copy_with_another_path_of_the_disk_is_refused_and_killed(lab, linked_domain):
    xml, path = create_file_guest(lab, "db")
    link = path.with_suffix(".link")
    link.symlink_to(path)
    definitions = {"db": xml, "copy": xml, linked_domain: xml.replace(str(path), str(link))}
    add_vm(lab, "db", definitions["db"], initial_hosts=["r1"])
    wait_for_state(lab, "db", "running")
    wait_for_list_entry(lab, "managed-domains", path.parent)
    assert "VM db" in run_hook(lab, "r2-h1", "copy", definitions["copy"]).stderr
    start_copy_and_wait_for_kill(lab, definitions["copy"], path)


def test_hook_gets_an_answer_during_continuous_status_writes(lab):
    xml, path = create_file_guest(lab, "new")
    assert lab.send_request("POST", "/v1/datastores", {
        "name": "san", "type": "shared", "path": str(path.parent)}).is_ok
    wait_for_list_entry(lab, "managed-domains", path.parent)
    run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=make_domain_xml("busy", ""))
    directory = get_runtime_path(lab, "libvirt_pid_directory")
    with ThreadPoolExecutor() as executor:
        hook = executor.submit(run_hook, lab, "r2-h1", "new", xml)
        while not hook.done():
            (directory / "status.new").touch()
            (directory / "status.new").rename(directory / "status")
            time.sleep(0.005)
    assert hook.result().returncode == 0


def test_earlier_domain_survives_a_supervisor_that_held_its_name(lab):
    run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=make_domain_xml("web", ""))
    xml, path = start_guest(lab)
    wait_for_list_entry(lab, "managed-domains", path)
    # Each kill shows that qfenced has checked the host's domains.
    start_copy_and_wait_for_kill(lab, xml, path)
    add_vm(lab, "web", initial_hosts=["r1"],
           xml=make_domain_xml("web", "").replace("<os>", f"<uuid>{'1' * 32}</uuid><os>"))
    wait_for_state(lab, "web", "running")
    directory = get_runtime_path(lab, "watchdog_directory") / "domains"
    directory.mkdir(exist_ok=True)
    with (directory / "web.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        start_copy_and_wait_for_kill(lab, xml, path)
    start_copy_and_wait_for_kill(lab, xml, path)
    assert run_virsh(lab, "r2-h1", "domstate", "web") == ["running"]
