"""A delay of libvirtd or of the cluster does not count as a hang of the guest."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from libvirt_guests import run_virsh, wait_for_state
from monitor_tap import create_tap_directory
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_guest_health import (GUEST_TIMEOUT_S, run_monitor_command, start_guest,
                               start_guest_with_agent, wait_for_restart)
from test_interrupted_operations import FileGuest, list_breakpoints


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500,
                                      lease_ms=60000))


def test_pause_of_libvirtd_is_not_silence_of_the_guest_agent(lab):
    epoch, agent = start_guest_with_agent(lab)
    libvirtd_pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    time.sleep(0.2)  # libvirtd forwards the agent's reply.
    os.kill(libvirtd_pid, signal.SIGSTOP)
    try:
        deadline_s = time.monotonic() + GUEST_TIMEOUT_S + 4
        while time.monotonic() < deadline_s:
            assert lab.get_vms()["db"].get("guest_state") != "unresponsive"
            time.sleep(0.1)
    finally:
        os.kill(libvirtd_pid, signal.SIGCONT)
    ping_count = agent.ping_count
    wait_until(lambda: agent.ping_count > ping_count + 1)
    assert wait_for_state(lab, "db", "running")["epoch"] == epoch


@pytest.mark.parametrize("guest_timeout_ms", [GUEST_TIMEOUT_S * 1000, 0])
def test_wait_for_a_commit_triggers_no_action_of_the_watchdog_device(lab, guest_timeout_ms):
    with ThreadPoolExecutor() as executor, create_tap_directory() as directory:
        guest = FileGuest(lab, "db", directory)
        guest.start_guest("<watchdog model='ib700' action='poweroff'/>",
                          guest_timeout_ms=guest_timeout_ms)
        epoch = wait_for_state(lab, "db", "running")["epoch"]
        guest.wait_for_writes()
        guest.tap.set_breakpoint(*list_breakpoints("snapshot")["switched"])
        run_monitor_command(lab, "o /b 0x443 11")  # Arms the device with a timeout of 8 s.
        snapshot = executor.submit(guest.run_operation, "snapshot")
        guest.tap.wait_for_breakpoint()
        lab.inject("crash", hosts=["r1"], target="daemon")
        guest.tap.continue_messages()
        time.sleep(10)
        lab.inject("restart", hosts=["r1"])
        snapshot.result()
        guest.wait_for_writes()
        assert wait_for_state(lab, "db", "running")["epoch"] == epoch


def test_watchdog_device_acts_during_a_backup(lab):
    epoch = start_guest(lab, "<watchdog model='ib700' action='poweroff'/>")
    home = lab.cluster.hypervisor.get_home(lab.hosts["r1-h1"])
    run_virsh(lab, "r1-h1", "backup-begin db /dev/stdin", xml=f"""<domainbackup mode='pull'>
        <server transport='unix' socket='{home}/backup.sock'/><disks>
        <disk name='vda' type='file'><scratch file='{home}/scratch'/></disk></disks>
        </domainbackup>""")
    run_monitor_command(lab, "o /b 0x443 14")  # Arms the device with a timeout of 2 s.
    wait_for_restart(lab, epoch)
