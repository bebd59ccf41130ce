"""True reports of a recovery, and a daemon whose main thread hangs."""

import csv
import ctypes
import json

from dashboard import open_lab_dashboard
from placement_helpers import list_followers, make_vm_group
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from webhook_receiver import WebhookReceiver

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207


def test_incident_names_the_vm_that_is_not_back(start_lab):
    lab = start_lab(make_small_fleet() | {"vms": [
        make_vm_group("web", 2, 1) | {"initial_hosts": ["r1-h1"]},
        make_vm_group("manual", 1, 1, ha=False) | {"initial_hosts": ["r1-h1"]}]})
    lab.inject("crash", hosts=["r1-h1"])
    expected_counts = {"waiting": 0, "starting": 0, "queued": 0, "stopped": 1, "recovered": 2}
    wait_until(lambda: lab.get_json("/v1/status")["recovery"] == expected_counts)
    screen = lab.run_cli("status").stdout
    assert "2 of 3 VMs recovered, 1 need an operator" in screen
    assert "manual-1" in screen and "ha=false" in screen

    rows = {row["vm"]: row
            for row in csv.DictReader(lab.run_cli("incident", "show", "--csv").stdout.splitlines())}
    assert rows["manual-1"]["outcome"] == "down"
    assert "ha=false" in rows["manual-1"]["reason"]
    assert rows["web-1"]["outcome"] == "recovered"
    assert int(rows["web-1"]["downtime_ms"]) > lab.get_json("/v1/status")["lease_ms"]
    assert "r1-h1" in lab.run_cli("incident", "show", "1").stdout
    assert "r1-h1" in lab.run_cli("incident", "list", "--csv").stdout
    for verb in ("list", "show"):
        lines = lab.run_cli("incident", verb, "--csv").stdout.splitlines()
        assert {row["is_estimate"] for row in csv.DictReader(lines)} == {"no"}
    assert "does not exist" in lab.run_cli("incident", "show", "2").stderr

    assert lab.run_cli("vm", "disable", "manual-1").returncode == 0
    [incident] = json.loads(lab.run_cli("incident", "list", "--json").stdout)["incidents"]
    assert (incident["down_count"], incident["withdrawn_count"]) == (0, 1)
    assert lab.get_json("/v1/status")["down_vms"] == []


def test_drain_and_shutdown_are_one_planned_incident_and_lost_storage_another(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(5) | {"vms": [
        make_vm_group("web", 2, 1) | {"initial_hosts": ["r1-h1"]}]})

    def wait_for_interruption(kind):
        return wait_until(lambda: [event for event in receiver.list_events("vms_interrupted")
                                   if event["kind"] == kind], description=f"a {kind} event")[0]
    with WebhookReceiver() as receiver:
        assert lab.run_cli("webhook", "set", receiver.url).returncode == 0
        assert lab.run_cli("host", "drain", "r1-h1", "--wait").returncode == 0
        event = wait_for_interruption("drain")
        assert (event["hosts"], event["is_planned"], event["incident"]) == (["r1-h1"], True, 1)
        assert lab.get_json("/v1/status")["recovery"]["recovered"] == 0
        lab.inject("shutdown", hosts=[lab.get_vms()["web-1"]["host"]])
        assert wait_for_interruption("shutdown")["incident"] == 1
        lab.inject("partition", hosts=[lab.get_vms("r1-h1")["web-1"]["host"]], peers=[],
                   storage=True)
        event = wait_for_interruption("storage_loss")
        assert (event["is_planned"], event["incident"]) == (False, 2)
        assert not receiver.list_events("hosts_fenced")
    incident = lab.get_json("/v1/incidents/1", "r1-h1")
    assert [(host["kind"], host["revoked_time_ms"]) for host in incident["hosts"]] == [
        ("drain", None), ("shutdown", None)]
    assert {vm["outcome"] for vm in incident["vms"]} == {"recovered"}
    assert "storage_loss" in lab.run_cli("incident", "list").stdout
    metrics = lab.send_request("GET", "/metrics", via="r1-h1").content.decode().splitlines()
    assert {"qfence_incidents_total 1", "qfence_planned_incidents_total 1"} <= set(metrics)
    report_path = tmp_path / "report.html"
    assert lab.run_cli("incident", "report", "1", "--output", report_path).returncode == 0
    assert "2 hosts began a planned drain" in report_path.read_text()
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.wait_for_text("#incidents", "drain, planned")
        page.wait_for_text("#incidents", "storage loss")


def test_daemon_with_a_hung_main_thread_reports_it_and_restarts(start_lab):
    lab = start_lab(make_small_fleet())
    host = list_followers(lab)[0]
    vms = lab.get_vms()
    crashed_vm = next(name for name, vm in vms.items() if vm["host"] == host)
    # The main thread has the process's id, and ptrace stops only that thread.
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, lab.hosts[host].daemon.pid, None, None) == 0
    lab.inject("kill_vm", vms=[crashed_vm])
    wait_until(lambda: lab.send_request("GET", "/healthz", via=host).status == 503)
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)
    wait_until(lambda: (vm := lab.get_vms()[crashed_vm])["state"] == "running"
               and vm["epoch"] > vms[crashed_vm]["epoch"])
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set()
    assert evidence.get_interrupted_vms() == {crashed_vm}
