"""The CLI on running clusters."""

import json
from pathlib import Path

import pytest

from block_service import read_line, run_program
from qfence_lab.fleet import make_fleet, make_small_fleet
from qfence_lab.live import wait_until

DATA_DIRECTORY = Path(__file__).with_name("data")


def run_cli(lab, line, *arguments, expected_status=0):
    result = lab.run_cli(*line.split(), *arguments)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def read_json(lab, line, *arguments, **options):
    return json.loads(run_cli(lab, line, *arguments, "--json", **options).stdout)


def list_names(lab, line):
    return [row.split()[0] for row in run_cli(lab, line).stdout.splitlines()[1:]]


def test_vm_lifecycle(start_lab):
    lab = start_lab(make_small_fleet())

    def change_vm(line):
        run_cli(lab, f"vm {line} --wait")
        vm = lab.get_vms()["vm-100"]
        return vm["state"], vm["host"]
    added = change_vm("add vm:100 --memory-mib 2048 --vcpus 2 --initial-hosts r2")
    assert added == ("running", "r2-h1")
    assert change_vm("relocate vm-100 r3-h1") == ("running", "r3-h1")
    assert change_vm("migrate vm-100 --to r4-h1") == ("running", "r4-h1")
    assert "vm-100" in list_names(lab, "vm list --rack r4 --state running")
    assert change_vm("relocate vm-100")[1] not in ("r4-h1", None)
    assert change_vm("stop vm-100") == ("stopped", None)
    assert list_names(lab, "vm list --enabled false") == ["vm-100"]
    assert "it is disabled" in run_cli(lab, "vm relocate vm-100", expected_status=1).stderr
    assert change_vm("enable vm-100 --dry-run")[0] == "stopped"
    assert change_vm("set vm-100 --state started --priority 900")[0] == "running"
    spec = read_json(lab, "vm show vm-100")["spec"]
    assert (spec["priority"], spec["memory_mib"]) == (900, 2048)
    run_cli(lab, "vm add vm-100 --memory-mib 1 --vcpus 1", expected_status=1)
    revisions = [read_json(lab, "vm remove vm-100 --wait --idempotency-key once")["revision"]
                 for _ in range(2)]
    assert revisions[0] == revisions[1] and "vm-100" not in lab.get_vms()

    error = read_json(lab, "vm add huge --memory-mib 99999 --vcpus 1 --wait", expected_status=4)
    assert error["error"]["outcome"] == "stored" and "queued" in error["error"]["message"]
    assert "1. huge" in run_cli(lab, "status").stdout
    assert "position 1" in run_cli(lab, "vm list --state queued").stdout


def test_inventory_is_atomic_and_idempotent_and_round_trips(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(vm_count=2))
    path = DATA_DIRECTORY / "inventory.toml"
    bad_path = tmp_path / "bad.toml"
    bad_path.write_text(path.read_text().replace('after = ["ledger"]', 'after = ["absent"]'))
    result = lab.run_cli("vm", "apply", bad_path)
    assert result.returncode in (1, 2) and "absent" in result.stderr
    assert "3 added: ledger, web-1, spare" in run_cli(lab, "vm apply --dry-run", path).stdout
    assert len(lab.get_vms()) == 2

    run_cli(lab, "vm apply --wait", path)
    assert [lab.get_vms()[name]["state"] for name in ("ledger", "web-1", "spare")] == [
        "running", "running", "stopped"]
    expected_inventory = read_json(lab, "vm export")
    for export_path in (tmp_path / "export.toml", tmp_path / "export.csv"):
        run_cli(lab, "vm export --output", export_path)
        assert read_json(lab, "vm apply", export_path)["unchanged_count"] == 5
    assert read_json(lab, "vm export") == expected_inventory
    assert read_json(lab, "vm validate", tmp_path / "export.toml")["rules"] == [
        {"name": "ledger-first", "kind": "start_after", "vms": ["web-1"], "after": ["ledger"]}]


def test_apply_names_every_row_that_the_cluster_refuses(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=2))
    guest = {"name": "guest", "memory_mib": 1, "vcpus": 1, "enabled": False,
             "libvirt_xml": "<domain/>"}
    assert lab.send_request("POST", "/v1/vms", guest).is_ok
    path = tmp_path / "vms.toml"
    path.write_text("""vms = [
        {name = "a", memory_mib = 1, vcpus = 1, initial_hosts = ["r9"]},
        {name = "b", memory_mib = 1, vcpus = 1},
        {name = "c", memory_mib = 1, vcpus = 1, libvirt_xml = "<domain/>", adopt_host = "h9"},
        {name = "guest", memory_mib = 2, vcpus = 1}]
      rules = [
        {name = "valid", kind = "start_after", vms = ["a"], after = ["b"]},
        {name = "bad-rack", kind = "required_location", vms = ["b"], racks = ["r8"]},
        {name = "bad-vm", kind = "affinity", vms = ["b", "absent"]}]""")
    expected_texts = {2: "r9", 4: "h9", 5: "no libvirt_xml", 8: "r8", 9: "absent"}
    for command in ("vm apply --dry-run", "vm apply"):
        summary, *rows = run_cli(lab, command, path, expected_status=2).stderr.splitlines()
        assert summary.endswith("has at least 5 errors")
        for row, (line, text) in zip(rows, expected_texts.items(), strict=True):
            assert row.startswith(f"{path}:{line}: ") and text in row
    assert len(lab.get_vms()) == 3


def test_emergency_commands_use_the_view_of_the_majority(start_lab):
    lab = start_lab(make_small_fleet())
    first_host = read_json(lab, "status")["host"]
    lab.inject("partition", hosts=[first_host])
    wait_until(lambda: first_host in lab.run_cli("host", "list", "--silent", "true").stdout)
    assert list_names(lab, "host list --silent true") == [first_host]
    report = run_cli(lab, "doctor", expected_status=1).stdout
    assert "ok    quorum" in report and f"silent hosts: {first_host}\n" in report
    wait_until(lambda: not lab.send_request("GET", "/readyz", via=first_host).is_ok)
    assert "has a leader" in run_cli(lab, "cluster accept-bare-majority", expected_status=1).stderr

    healthy_host = list_names(lab, "host list --silent false")[0]
    assert "renewed" in run_cli(lab, "host confirm-off", healthy_host, expected_status=1).stderr
    run_cli(lab, "host confirm-off --wait", first_host)
    assert set(lab.stop().get_fenced_hosts()) == {first_host}


def test_host_maintenance_and_removal(start_lab):
    lab = start_lab(make_small_fleet())
    vm_names = list_names(lab, "vm list --host r1-h1")
    assert vm_names
    plan = read_json(lab, "plan --fail r1")
    assert {placement["vm"] for placement in plan["placements"]} == set(vm_names)
    assert "NO QUORUM" in run_cli(lab, "plan --fail r1 r2-h1,r3").stdout
    assert "drain" in run_cli(lab, "host remove r1-h1", expected_status=1).stderr

    run_cli(lab, "host drain r1-h1 --wait")
    assert all(vm["state"] == "running" and vm["host"] != "r1-h1" for vm in lab.get_vms().values())
    assert "draining" in run_cli(lab, "host list --rack r1").stdout
    run_cli(lab, "host undrain r1-h1")
    assert not read_json(lab, "host show r1-h1")["host"]["draining"]
    run_cli(lab, "host remove r1-h1")
    assert list_names(lab, "host list") == ["r2-h1", "r3-h1", "r4-h1", "r5-h1"]


def test_rules_settings_arming_tokens_and_audit(start_lab, tmp_path):
    lab = start_lab(make_small_fleet())
    run_cli(lab, "rule add host-anti-affinity apart --vms vm-1,vm-2")
    run_cli(lab, "rule add host-anti-affinity apart --vms vm-1,vm-2", expected_status=1)
    assert "apart" in run_cli(lab, "rule add affinity a --vms vm-1 vm-2", expected_status=1).stderr
    run_cli(lab, "rules set preferred-location home --vms vm-3 --racks r1")
    run_cli(lab, "rules set preferred-location home --racks r2")
    run_cli(lab, "rule remove apart")
    assert run_cli(lab, "rule list").stdout.splitlines()[1:] == [
        "home  preferred_location  -      r2     -      vm-3"]

    run_cli(lab, "cluster set preemption=yes max_starts_per_host=4")
    assert "valid fields" in run_cli(lab, "cluster set lease=1", expected_status=2).stderr
    settings = read_json(lab, "cluster settings")["settings"]
    assert settings["preemption"] and settings["max_starts_per_host"] == 4

    run_cli(lab, "cluster disarm --wait")
    assert all(host["disarmed"] for host in lab.get_hosts().values())
    assert run_cli(lab, "status").stdout.startswith("*** DISARMED")
    run_cli(lab, "cluster arm --wait")
    assert "***" not in run_cli(lab, "status").stdout

    token = run_cli(lab, "token add monitor").stdout.strip()
    assert len(token) > 20 and token not in run_cli(lab, "audit").stdout
    assert "monitor  read_only" in run_cli(lab, "token list").stdout
    run_cli(lab, "token remove monitor")
    assert "remove_api_token monitor" in run_cli(lab, "audit --limit 1").stdout

    path = tmp_path / "backup"
    assert read_json(lab, "cluster backup", path)["byte_count"] == path.stat().st_size > 0


def test_events_warn_about_an_unknown_name(direct_cluster):
    direct_cluster.start_new_cluster(1)
    for option in ("--vm", "--host"):
        result = run_cli(direct_cluster, f"events {option} absent")
        assert "absent does not exist" in result.stderr and not result.stdout
    run_cli(direct_cluster, "vm add db --memory-mib 1 --vcpus 1")
    assert run_cli(direct_cluster, "events --vm db --host h1").stderr == "no recent event matches\n"
    run_cli(direct_cluster, "vm remove db --wait")
    result = run_cli(direct_cluster, "events --vm db")
    assert "removed" in result.stdout and not result.stderr


def test_event_stream_survives_the_loss_of_its_host(start_lab):
    lab = start_lab(make_small_fleet())
    with run_program("qfence", "events", "--follow", "--json", "--vm", "vm-3", "--config",
                     lab.cluster.client_config_path) as process:
        events = [json.loads(read_line(process))]
        for host in lab.hosts:
            lab.inject("crash", hosts=[host], target="daemon")
            lab.inject("restart", hosts=[host])
            lab.get_vms(via=host)
        run_cli(lab, "vm disable vm-3 --wait")
        while events[-1]["event"] != "stopped":
            events.append(json.loads(read_line(process)))
    assert [event["event"] for event in events][-3:] == ["running", "stopping", "stopped"]
    assert len({json.dumps(event) for event in events}) == len(events)


@pytest.mark.large_lab
def test_operator_follows_a_rack_failure(start_lab):
    lab = start_lab(make_fleet())
    vm_names = list_names(lab, "vm list --rack r1")
    minority = f"--endpoint {lab.get_hosts()['r1-h1']['api_address']}"
    lab.inject("partition", hosts=["r1"])

    def wait_for_screen(text, options=""):
        return wait_until(lambda: text in (screen := run_cli(lab, f"status {options}").stdout)
                          and screen, description=text)
    screen = wait_for_screen("fence in")
    assert len(screen.splitlines()) <= 24
    assert "POSSIBLY STALE" in wait_for_screen("NO QUORUM", minority)
    assert "voters" in run_cli(lab, f"vm disable dev-1 {minority}", expected_status=1).stderr
    assert "POSSIBLY STALE" in run_cli(lab, f"vm list --stale {minority}").stderr

    screen = wait_for_screen(f"{len(vm_names)} of {len(vm_names)} VMs recovered")
    assert "STALE" not in screen and len(screen.splitlines()) <= 24
    explanation = run_cli(lab, "vm explain", vm_names[0]).stdout
    assert explanation.index("revoked") < explanation.rindex("fenced")
    assert "running on" in explanation.splitlines()[-1]
    run_cli(lab, "vm disable dev-1 --wait")
