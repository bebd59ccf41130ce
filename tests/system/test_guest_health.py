"""The state shows why a guest does not execute, and a hung one is restarted."""

import json
import os
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from journal_guests import JournalGuest, serve_nbd_export
from known_issue import mark_slow
from libvirt_guests import add_vm, create_file_guest, run_virsh, wait_for_state
from monitor_tap import MonitorTap
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

AGENT_CHANNEL = """<channel type='unix'>
    <target type='virtio' name='org.qemu.guest_agent.0'/></channel>"""
GUEST_TIMEOUT_S = 10


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def start_guest(lab, devices, **fields):
    """Starts the VM db on r1-h1, and returns its epoch."""
    xml = create_file_guest(lab, "db")[0].replace(
        "<devices>", "<on_crash>preserve</on_crash><devices>" + devices)
    add_vm(lab, "db", xml, initial_hosts=["r1"], **fields)
    return wait_for_state(lab, "db", "running")["epoch"]


def wait_for_guest_state(lab, expected):
    return wait_until(lambda: (vm := lab.get_vms()["db"]).get("guest_state") == expected and vm,
                      description=f"guest_state {expected}")


def wait_for_restart(lab, epoch):
    return wait_until(lambda: (vm := wait_for_state(lab, "db", "running"))["epoch"] > epoch and vm)


def run_monitor_command(lab, command):
    run_virsh(lab, "r1-h1", "qemu-monitor-command", "--hmp", "db", command)


class MockAgent:
    """A guest agent. libvirtd restarts from a status file that names its socket."""

    def __init__(self, lab, name="db", restarts_libvirtd=True):
        self.is_answering, self.ping_count = True, 0
        hypervisor, host = lab.cluster.hypervisor, lab.hosts["r1-h1"]
        path = hypervisor.get_home(host) / f"{name}-agent.sock"
        self.server = socket.create_server(str(path), family=socket.AF_UNIX)
        path.chmod(0o666)
        threading.Thread(target=self.serve_connection, daemon=True).start()
        status_path = hypervisor.get_home(host) / f"run/libvirt/qemu/run/{name}.xml"
        status_path.write_text(re.sub(
            "<channel .*?</channel>",
            f"""<channel type='unix'><source mode='bind' path='{path}'/><alias name='mock'/>
            <target type='virtio' name='org.qemu.guest_agent.0' state='connected'/></channel>""",
            status_path.read_text(), flags=re.DOTALL))
        if restarts_libvirtd:
            os.kill(hypervisor.get_libvirtd_pid(host), signal.SIGKILL)

    def serve_connection(self):
        with self.server, self.server.accept()[0] as connection, suppress(OSError):
            for line in connection.makefile("rb"):
                request = json.loads(line)
                if self.is_answering:
                    reply = {"return": self.execute_request(request)}
                    connection.sendall(json.dumps(reply).encode() + b"\n")

    def execute_request(self, request):
        self.ping_count += request["execute"] == "guest-ping"
        return request.get("arguments", {}).get("id", {})


def start_guest_with_agent(lab):
    epoch = start_guest(lab, AGENT_CHANNEL)
    agent = MockAgent(lab)
    result = lab.run_cli("vm", "set", "db", "--guest-timeout-ms", GUEST_TIMEOUT_S * 1000)
    assert result.returncode == 0
    wait_until(lambda: agent.ping_count)
    return epoch, agent


@pytest.mark.parametrize("excuse", ["pause", "storage_outage"])
def test_silent_agent_restarts_guest_only_after_a_pause_or_outage_has_ended(lab, excuse):
    epoch, agent = start_guest_with_agent(lab)
    if excuse == "pause":
        run_virsh(lab, "r1-h1", "suspend", "db")
    else:
        lab.inject("partition", hosts=["all"], peers=[], storage=True)
    agent.is_answering = False
    time.sleep(GUEST_TIMEOUT_S * 1.6)
    vm = lab.get_vms()["db"]
    assert (vm["state"], vm["epoch"]) == ("running", epoch)
    if excuse == "pause":
        run_virsh(lab, "r1-h1", "resume", "db")
    else:
        lab.inject("heal")
    wait_for_restart(lab, epoch)
    assert "its agent stopped answering" in lab.run_cli("vm", "explain", "db").stdout


def test_guest_whose_agent_never_answered_is_not_restarted(lab):
    epoch = start_guest(lab, AGENT_CHANNEL, guest_timeout_ms=GUEST_TIMEOUT_S * 1000)
    time.sleep(GUEST_TIMEOUT_S * 1.6)
    assert wait_for_state(lab, "db", "running")["epoch"] == epoch
    assert "guest_timeout_ms" in lab.run_cli("vm", "set", "db", "--guest-timeout-ms", 30).stderr


def expire_watchdog(lab, tap):
    wait_until(lambda: ("reply", "set-action") in tap.messages)
    run_monitor_command(lab, "o /b 0x443 15")  # Arms the device with a timeout of 0 s.


def test_second_watchdog_expiry_waits_for_the_restart_interval(lab, tap_directory):
    first_tap = MonitorTap(tap_directory, "db")
    epoch = start_guest(lab, "<watchdog model='ib700'/>" + first_tap.emulator_xml,
                        guest_timeout_ms=GUEST_TIMEOUT_S * 1000)
    second_tap = MonitorTap(tap_directory, "db")
    expire_watchdog(lab, first_tap)
    vm = wait_for_restart(lab, epoch)
    assert "its watchdog device expired" in lab.run_cli("vm", "explain", "db").stdout
    assert not lab.run_cli("vm", "set", "db", "--guest-restart-interval-ms", 3600000).returncode
    expire_watchdog(lab, second_tap)
    assert wait_for_guest_state(lab, "unresponsive")["epoch"] == vm["epoch"]
    assert not lab.run_cli("vm", "set", "db", "--guest-restart-interval-ms", 1).returncode
    wait_for_restart(lab, vm["epoch"])


def test_shows_panicked_guest_without_ha(lab):
    epoch = start_guest(lab, "<panic model='isa'/>", ha=False)
    run_monitor_command(lab, "o /b 0x505 1")
    assert wait_for_guest_state(lab, "panicked")["epoch"] == epoch
    assert "running (panicked)" in lab.run_cli("vm", "list").stdout


def test_shows_guest_that_an_io_error_blocks_until_its_storage_returns(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1, hypervisor="libvirt"))
    (name,) = lab.get_vms()
    epoch = wait_for_state(lab, name, "running")["epoch"]
    with ThreadPoolExecutor() as executor:
        outage = executor.submit(lab.inject, "crash_storage", for_s=10)
        wait_until(lambda: lab.get_vms()[name].get("guest_state") == "io_blocked")
        outage.result()
    wait_until(lambda: "guest_state" not in lab.get_vms()[name])
    assert wait_for_state(lab, name, "running")["epoch"] == epoch


@mark_slow
def test_shows_guest_whose_write_hangs_until_it_completes(lab):
    guest = JournalGuest(lab, "db")
    with serve_nbd_export(guest.image) as (server, port):
        add_vm(lab, "db", guest.make_xml(port), initial_hosts=["r1"])
        epoch = wait_for_state(lab, "db", "running")["epoch"]
        os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGKILL)
        guest.wait_for_writes()
        server.send_signal(signal.SIGSTOP)
        try:
            assert "I/O hangs" in wait_for_guest_state(lab, "io_blocked")["reason"]
        finally:
            server.send_signal(signal.SIGCONT)
        assert wait_for_guest_state(lab, None)["epoch"] == epoch
