"""A VM is ready, and recovered, only once its service answers."""

import json
import os
import signal
import socket
from pathlib import Path

import pytest

from dashboard import open_lab_dashboard
from health_server import HealthServer, make_certificate
from known_issue import mark_slow
from libvirt_guests import add_vm, create_file_guest, wait_for_state
from placement_helpers import make_vm_group
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import read_proc_file
from test_guest_health import (AGENT_CHANNEL, GUEST_TIMEOUT_S, MockAgent, start_guest,
                               wait_for_restart)
from webhook_receiver import WebhookReceiver


@pytest.fixture
def server():
    with HealthServer() as health_server:
        yield health_server


@pytest.fixture
def receiver():
    with WebhookReceiver() as webhook_receiver:
        yield webhook_receiver


def run_cli(lab, *arguments):
    result = lab.run_cli(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def add_stand_in(lab, name, *options):
    run_cli(lab, "vm", "add", name, "--memory-mib", 16, "--vcpus", 1, "--initial-hosts", "r1-h1",
            *options)


def wait_for_readiness(lab, name, expected):
    return wait_until(lambda: (vm := lab.get_vms()[name])["readiness"] == expected
                      and vm["state"] == "running" and vm, description=f"{name} is {expected}")


def read_metrics(lab):
    return lab.send_request("GET", "/metrics").content.decode()


def list_helper_pids(lab, host):
    pid = lab.hosts[host].daemon.pid
    return [int(child) for child in read_proc_file(pid, f"task/{pid}/children").split()
            if read_proc_file(int(child), "comm").strip() == "qfence-ready"]


def test_failover_starts_the_application_after_its_database_and_reports_both_times(
        start_lab, server, receiver):
    lab = start_lab(make_small_fleet(3) | {"vms": [
        make_vm_group(name, 1, 1, priority=priority, initial_hosts=["r1-h1"], boot_ms=boot_ms)
        for name, priority, boot_ms in (("db", 900, 0), ("app", 500, 1000), ("web", 100, 0))]})
    server.statuses["/db"] = 200
    run_cli(lab, "vm", "set", "db-*", "--add-tags", "db", "--ready-check", f"http:{server.url}/db",
            "--wait-ready")
    run_cli(lab, "rule", "add", "start-after", "order", "--vms", "app-1", "--after-tags", "db")
    assert "tag:db" in run_cli(lab, "rule", "list")
    run_cli(lab, "webhook", "set", receiver.url)

    with open_lab_dashboard(lab, "r2-h1") as page:
        lab.inject("crash", hosts=["r1-h1"])
        server.statuses["/db"] = 503
        wait_for_readiness(lab, "db-1", "booting")
        wait_for_readiness(lab, "web-1", "ready")
        server.wait_for_requests("/db", 2)
        assert "db-1, which is still booting" in lab.get_vms()["app-1"]["reason"]
        incident = lab.get_json("/v1/incidents/latest")
        assert [vm["outcome"] for vm in incident["vms"]] == ["booting", "down", "recovered"]
        assert incident["incident"]["ready_ms"] is None
        assert "1 of 3 VMs recovered, 1 starting, 1 booting" in run_cli(lab, "status")
        page.wait_for_text("#recovery", "1 of 3 VMs back")
        page.select_option("#vm-readiness", "booting")
        page.wait_for_count("#vms tr", 1)
        page.wait_for_text("#vms", "running booting")
        assert not receiver.list_events("vms_recovered")

        server.statuses["/db"] = 200
        assert wait_for_readiness(lab, "app-1", "ready")["boot_durations_ms"][-1] >= 500
        page.wait_for_text("#recovery", "3 of 3 VMs back")
        page.click_button("#incidents", "incident-1")
        page.wait_for_text("#dialog", "Ready after")
        page.wait_for_text("#dialog", "900 1 of 1")

    incident = lab.get_json("/v1/incidents/latest")
    db, app, _ = incident["vms"]
    assert db["released_ms"] <= db["started_ms"] <= db["running_ms"] < db["ready_ms"]
    assert db["ready_ms"] <= app["started_ms"] <= app["running_ms"] < app["ready_ms"]
    summary = incident["incident"]
    assert (summary["running_ms"], summary["ready_ms"]) == (app["running_ms"], app["ready_ms"])
    assert [(group["priority"], group["ready_ms"]) for group in summary["priorities"]] == [
        (vm["priority"], vm["ready_ms"]) for vm in incident["vms"]]
    assert 'qfence_incident_ready_seconds{priority="900"}' in read_metrics(lab)
    wait_until(lambda: any(event.get("ready_ms") == app["ready_ms"]
                           for message in receiver.messages for event in message["events"]))


def test_misbehaving_servers_affect_only_their_own_vms(start_lab, server, receiver):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    run_cli(lab, "webhook", "set", receiver.url)
    server.statuses |= {"/healthy": 204, "/moved": 302}
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        failing_checks = {
            "silent": (f"{server.url}/silent", "timed out"),
            "header": (f"{server.url}/endless-header", "header exceeds"),
            "continue": (f"{server.url}/endless-continue", "header exceeds"),
            "error": (f"{server.url}/error", "HTTP status 503"),
            "closed": (f"tcp:127.0.0.1:{closed_port.getsockname()[1]}", "connect")}
        for name, (check, _) in failing_checks.items():
            add_stand_in(lab, name, "--wait")
            run_cli(lab, "vm", "set", name, "--ready-check", check)
        for name in ("healthy", "moved", "endless-body"):
            add_stand_in(lab, name, "--ready-check", f"{server.url}/{name}", "--wait-ready")
        add_stand_in(lab, "open", "--ready-check", f"tcp:127.0.0.1:{server.server_port}",
                     "--wait-ready")
        for name, (_, reason) in failing_checks.items():
            assert reason in wait_for_readiness(lab, name, "not_ready")["reason"]
    assert "/redirected" not in server.requested_paths
    assert "VMs that run but are not ready: 5" in run_cli(lab, "status")
    assert "VMs that run but are not ready: silent" in lab.run_cli("doctor").stdout
    assert 'qfence_vms_by_readiness{readiness="not_ready"} 5' in read_metrics(lab)
    wait_until(lambda: any(event["not_ready_count"] == 5
                           for event in receiver.list_events("vms_not_ready")))
    server.statuses["/error"] = 200
    wait_for_readiness(lab, "error", "ready")
    wait_until(lambda: receiver.list_events("vms_ready"))
    assert lab.stop().get_interrupted_vms() == set()


def test_vm_that_never_becomes_ready_is_reported_and_releases_its_dependent(start_lab, server):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    for name in ("db", "app"):
        add_stand_in(lab, name, "--state", "disabled")
    run_cli(lab, "vm", "set", "db", "--ready-check", f"{server.url}/db", "--ready-timeout-ms", 2000)
    run_cli(lab, "rule", "add", "start-after", "order", "--vms", "app", "--after", "db")
    result = lab.run_cli("vm", "enable", "db,app", "--wait-ready")
    assert result.returncode == 4
    assert "1 VM did not become ready" in result.stderr and "ready_timeout_ms=2000" in result.stderr
    times_ms = {(event["vm"], event["event"]): event["time_ms"]
                for event in lab.get_json("/v1/events")["events"]}
    assert times_ms["app", "starting"] >= times_ms["db", "running"] + 1990
    assert lab.get_vms()["db"]["epoch"] == 1


def test_readiness_survives_a_migration_and_restarts_of_the_helper_and_each_daemon(start_lab,
                                                                                   server):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    server.statuses["/db"] = 200
    add_stand_in(lab, "db", "--ready-check", f"{server.url}/db", "--boot-ms", 200, "--wait-ready")
    boot_durations_ms = lab.get_vms()["db"]["boot_durations_ms"]
    run_cli(lab, "vm", "migrate", "db", "r2-h1", "--wait-ready")
    [helper_pid] = wait_until(lambda: list_helper_pids(lab, "r2-h1"))
    os.kill(helper_pid, signal.SIGKILL)
    [helper_pid] = wait_until(lambda: set(list_helper_pids(lab, "r2-h1")) - {helper_pid})
    lab.inject("crash", hosts=["all"], target="daemon")
    wait_until(lambda: not Path(f"/proc/{helper_pid}/exe").exists())
    lab.inject("restart", hosts=["all"])
    server.wait_for_requests("/db", 1)
    assert wait_for_readiness(lab, "db", "ready")["boot_durations_ms"] == boot_durations_ms

    server.statuses["/db"] = 500
    assert "HTTP status 500" in wait_for_readiness(lab, "db", "not_ready")["reason"]
    assert "readiness db not_ready on r2-h1" in run_cli(lab, "events", "--vm", "db")


def test_inventories_keep_a_check_that_only_an_admin_can_set(start_lab, server, tmp_path):
    lab = start_lab(make_small_fleet(3, vm_count=1))
    check = f'{server.url}/a,b?c="d"'
    run_cli(lab, "vm", "set", "vm-1", "--ready-check", check, "--ready-timeout-ms", 9000)
    for path in (tmp_path / "vms.toml", tmp_path / "vms.csv"):
        run_cli(lab, "vm", "export", "--output", path)
        run_cli(lab, "vm", "set", "vm-1", "--ready-check", "")
        assert "ready_check" not in lab.get_json("/v1/vms/vm-1")["spec"]
        run_cli(lab, "vm", "apply", path)
        spec = lab.get_json("/v1/vms/vm-1")["spec"]
        assert (spec["ready_check"], spec["ready_timeout_ms"]) == (check, 9000)

    token = json.loads(run_cli(lab, "token", "add", "reader", "--json"))["token"]
    exchange = lab.send_request(
        "POST", "/v1/vms/change",
        {"action": "set", "vms": ["vm-1"], "fields": {"ready_check": "agent"}},
        headers={"Authorization": f"Bearer {token}"})
    assert exchange.status == 403
    result = lab.run_cli("vm", "set", "vm-1", "--ready-check", "tcp:db")
    assert result.returncode == 2 and 'ready_check "tcp:db": expected' in result.stderr


class ExecutingAgent(MockAgent):
    def __init__(self, lab):
        self.commands, self.process_status = [], {"exited": False}
        super().__init__(lab)

    def execute_request(self, request):
        if request["execute"] == "guest-exec":
            self.commands.append([request["arguments"]["path"], *request["arguments"]["arg"]])
            return {"pid": len(self.commands)}
        if request["execute"] == "guest-exec-status":
            return self.process_status
        return super().execute_request(request)


def test_command_runs_through_the_agent_and_does_not_hide_a_hung_guest(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    epoch = start_guest(lab, AGENT_CHANNEL)
    assert lab.get_vms()["db"]["readiness"] == "unknown"
    agent = ExecutingAgent(lab)
    run_cli(lab, "vm", "set", "db", "--ready-check", "agent", "--wait-ready")

    command = """test "$(cat '/run/a b')" = \\ok"""
    agent.process_status = {"exited": True, "exitcode": 3}
    run_cli(lab, "vm", "set", "db", "--ready-check", f"exec:{command}")
    assert "exited with status 3" in wait_for_readiness(lab, "db", "not_ready")["reason"]
    assert agent.commands[0] == ["/bin/sh", "-c", command]
    agent.process_status = {"exited": True, "exitcode": 0}
    assert wait_for_readiness(lab, "db", "ready")["epoch"] == epoch

    ping_count = agent.ping_count
    run_cli(lab, "vm", "set", "db", "--guest-timeout-ms", GUEST_TIMEOUT_S * 1000)
    wait_until(lambda: agent.ping_count > ping_count)
    agent.is_answering = False
    assert wait_for_restart(lab, epoch)["readiness"] == "booting"


@mark_slow
def test_more_silent_agents_than_libvirtd_has_workers_delay_no_other_guest(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    names = [f"silent-{number}" for number in range(24)] + ["healthy"]
    for name in names:
        xml = create_file_guest(lab, name)[0].replace("<devices>", "<devices>" + AGENT_CHANNEL)
        add_vm(lab, name, xml, initial_hosts=["r1"], shutdown_timeout_ms=0)
    for name in names:
        wait_for_state(lab, name, "running")
    *silent_agents, healthy_agent = (MockAgent(lab, name, name == "healthy") for name in names)
    run_cli(lab, "vm", "set", "*", "--ready-check", "agent", "--wait-ready")
    for agent in silent_agents:
        agent.is_answering = False
    add_vm(lab, "new", create_file_guest(lab, "new")[0], initial_hosts=["r1"])
    wait_until(lambda: lab.get_json("/v1/status")["unready_vms"] == names[:-1])
    ping_count = healthy_agent.ping_count
    wait_until(lambda: healthy_agent.ping_count > ping_count)
    vms = lab.get_vms()
    assert vms["healthy"]["readiness"] == "ready"
    assert (vms["new"]["state"], vms["new"]["host"], vms["new"]["epoch"]) == ("running", "r1-h1", 1)
    for agent in silent_agents:
        agent.is_answering = True
    wait_until(lambda: not lab.get_json("/v1/status")["unready_vms"])


def test_vm_does_not_stay_ready_while_the_helper_hangs(start_lab, server):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    server.statuses |= {"/db": 200, "/web": 200}
    for name in ("db", "web"):
        add_stand_in(lab, name, "--ready-check", f"http:{server.url}/{name}", "--wait-ready")
    (pid,) = list_helper_pids(lab, "r1-h1")
    os.kill(pid, signal.SIGSTOP)
    server.statuses["/db"] = 503
    assert "HTTP status 503" in wait_for_readiness(lab, "db", "not_ready")["reason"]
    assert lab.get_vms()["web"]["readiness"] == "ready"
    assert read_proc_file(pid, "stat").split()[2:3] in ([], ["Z"])


def test_https_check_requires_a_trusted_certificate_for_its_address(start_lab, tmp_path,
                                                                    monkeypatch):
    trusted = make_certificate(tmp_path / "trusted.pem", "127.0.0.1")
    misnamed = make_certificate(tmp_path / "misnamed.pem", "192.0.2.1")
    unknown = make_certificate(tmp_path / "unknown.pem", "127.0.0.1")
    bundle = tmp_path / "bundle.pem"
    bundle.write_text(trusted.read_text() + misnamed.read_text())
    monkeypatch.setenv("SSL_CERT_FILE", str(bundle))
    lab = start_lab(make_small_fleet(3, vm_count=0))
    with (HealthServer(trusted) as trusted_server, HealthServer(misnamed) as misnamed_server,
          HealthServer(unknown) as unknown_server):
        for name, server in (("trusted", trusted_server), ("misnamed", misnamed_server),
                             ("unknown", unknown_server)):
            server.statuses["/"] = 200
            add_stand_in(lab, name, "--wait")
            run_cli(lab, "vm", "set", name, "--ready-check", f"{server.url}/")
        wait_for_readiness(lab, "trusted", "ready")
        assert "subject name" in wait_for_readiness(lab, "misnamed", "not_ready")["reason"]
        assert "certificate" in wait_for_readiness(lab, "unknown", "not_ready")["reason"]
        assert not misnamed_server.requested_paths + unknown_server.requested_paths
