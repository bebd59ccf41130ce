"""Only a recent failure of a write keeps a guest from counting as drained in a freeze."""

import ctypes
import os
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest

from known_issue import mark_slow
from libvirt_guests import add_vm, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import BLOCK_SERVICE_DISK, make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state

# kFailedWriteLifetime and kFailureSampleInterval.
FAILURE_LIFETIME_S = 60 + 30
SYS_PIDFD_GETFD = 438


def wait_for_domain_states(lab, names_by_host, state):
    for host, name in names_by_host.items():
        path = next(lab.cluster.hypervisor.get_home(lab.hosts[host]).rglob(f"run/{name}.xml"))
        wait_until(lambda: f"<domstatus state='{state}'" in path.read_text())


def reset_connections(pid):
    """Fails the requests that QEMU has sent over TCP."""
    process = os.pidfd_open(pid)
    for link in Path(f"/proc/{pid}/fd").iterdir():
        if link.is_socket():
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(link.name), 0)
            with socket.socket(fileno=descriptor) as connection:
                if connection.family == socket.AF_INET:
                    connection.shutdown(socket.SHUT_RD)
    os.close(process)


@mark_slow
@pytest.mark.long
def test_only_a_recent_io_error_prevents_a_drain(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=24000))
    policies = {"r1-h1": "stop", "r2-h1": "report", "r3-h1": "enospace"}
    for host, policy in policies.items():
        write_guest_image(lab.cluster.block_service.get_image_path(policy))
        disk = BLOCK_SERVICE_DISK.replace("<source", f"<driver error_policy='{policy}'/><source")
        add_vm(lab, policy, make_domain_xml(policy, disk), initial_hosts=[host])
        wait_for_state(lab, policy, "running")
    time.sleep(3)  # The guests boot.
    lab.inject("crash_storage", for_s=4)
    wait_until(lambda: "guest_state" not in lab.get_vms()["stop"])
    time.sleep(FAILURE_LIFETIME_S + 8)
    assert '"io-status":"failed"' in "".join(
        run_virsh(lab, "r1-h1", "qemu-monitor-command", "stop", "query-block"))

    lab.inject("blackout", hosts=["all"])
    pids = [pid for name in policies.values() for pid in find_pids(lab, name)]
    wait_until(lambda: all(get_process_state(pid) in "TXZ" for pid in pids))
    # The lab has no storage filter, so an undrained guest is killed.
    assert [get_process_state(pid) for pid in pids] == ["T"] * len(policies)
    lab.inject("heal")
    wait_for_domain_states(lab, policies, "running")
    wait_until(lambda: all(lab.send_request("GET", "/readyz", via=host).is_ok for host in policies))

    # This write fails only after `stop`, so it changes neither io-status nor the run state.
    lab.inject("partition", hosts=["r1"], peers=[], storage=True)
    lab.inject("blackout", hosts=["all"])
    wait_for_domain_states(lab, {"r1-h1": "stop"}, "paused")
    with suppress(OSError):  # On a slow machine, the drain has already timed out.
        reset_connections(pids[0])
    wait_until(lambda: not find_pids(lab, "stop"), 20)
    lab.inject("heal")
    wait_until(lambda: wait_for_state(lab, "stop", "running")["epoch"] > 1)
