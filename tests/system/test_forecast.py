"""The forecast warns before a failure, and the incident's report judges the recovery after it."""

import json

from dashboard import open_browser, open_lab_dashboard
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

OBJECTIVE_MS = 12000


def start_service(start_lab):
    """After the failover's 8.5 s, cache-1 meets the objective, and db-1 and app-1 cannot."""
    document = make_small_fleet(3, failover_delay_ms=0, recovery_objective_ms=OBJECTIVE_MS)
    group = {"memory_mib": 16, "vcpus": 1, "initial_hosts": ["r1"]}
    document["vms"] = [group | {"name": "db", "priority": 900, "boot_ms": 4000},
                       group | {"name": "app", "boot_ms": 2000},
                       group | {"name": "cache", "priority": 100}]
    document["rules"] = [{"name": "order", "kind": "start_after", "vms": ["app-1"],
                          "after": ["db-1"]}]
    lab = start_lab(document)
    wait_until(lambda: all(vm["readiness"] == "ready" for vm in lab.get_vms().values()))
    return lab


def test_plan_status_doctor_and_page_name_the_late_vms_before_any_failure(start_lab):
    lab = start_service(start_lab)
    plan = json.loads(lab.run_cli("plan", "--fail", "r1", "--json").stdout)
    placements = {row["vm"]: row for row in plan["placements"]}
    assert {row["basis"] for row in placements.values()} == {"measured"}
    assert placements["app-1"]["predicted_running_ms"] >= placements["db-1"]["predicted_ready_ms"]
    assert [step["vm"] for step in plan["forecast"]["critical_path"]
            if step["phase"] == "boot"] == ["db-1", "app-1"]
    assert "would miss the objective of 12.0 s" in lab.run_cli("plan", "--fail", "r1").stdout
    wait_until(lambda: "without r1-h1, VM db-1 would be ready" in lab.run_cli("status").stdout)
    finding = f"would miss recovery_objective_ms={OBJECTIVE_MS} after the loss of their host: db-1"
    wait_until(lambda: "qfence plan --fail r1-h1" in (output := lab.run_cli("doctor").stdout)
               and finding in output)
    with open_lab_dashboard(lab, "r2-h1") as page:
        page.wait_for_text("#forecast", "boot of db-1")
        page.enter_text("#plan-selectors", "r1")
        page.click_button("#plan-form", "Plan")
        page.wait_for_text("#plan", "would miss the objective of 12 s")
        assert lab.run_cli("cluster", "set", "recovery_objective_ms=120000").returncode == 0
        page.wait_for_text("#forecast", "no VM would miss the objective of 2 min")
        # Four boots can saturate a storage, of which nothing is known yet.
        for name in ("db-2", "db-3"):
            assert lab.run_cli("vm", "add", name, "--memory-mib", 16, "--vcpus", 1, "--boot-ms", 1,
                               "--initial-hosts", "r1-h1", "--wait-ready").returncode == 0
        page.wait_for_text("#forecast", "the objective of 2 min is not confirmed for 4 VMs")
    assert "is not confirmed for 4 VMs" in lab.run_cli("plan", "--fail", "r1").stdout
    wait_until(lambda: "their host: unknown" in lab.run_cli("doctor").stdout)


def test_report_shows_each_priority_and_the_verdict(start_lab, tmp_path):
    lab = start_service(start_lab)
    path = tmp_path / "report.html"
    assert "does not exist" in lab.run_cli("incident", "report", "1", "--output", path).stderr
    assert not path.exists()
    lab.inject("crash", hosts=["r1"])
    wait_until(lambda: any(incident["recovered_count"] == 3
                           for incident in lab.get_json("/v1/incidents", "r2")["incidents"]))
    assert "Objective: missed" in lab.run_cli("incident", "report", "1", "--output", path).stdout
    ready_ms = {vm["vm"]: vm["ready_ms"] for vm in lab.get_json("/v1/incidents/1", "r2")["vms"]}
    with open_browser(path.as_uri()) as page:
        page.wait_for_text("#verdict", "Objective of 12.0 s: missed")
        page.wait_for_count("#priorities tbody tr", 3)
        page.wait_for_text("#priorities tbody tr", f"{ready_ms['db-1'] / 1000:.1f} s db-1 missed")
        page.wait_for_text("#vms tbody tr", "app-1")
        page.wait_for_count(".chart rect.failover", 3)
        page.wait_for_count("script, [src], [href]", 0)
