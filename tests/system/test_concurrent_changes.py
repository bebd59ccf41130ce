"""Concurrent edits, and tokens on a host that lags behind the log."""

import json
from concurrent.futures import ThreadPoolExecutor

from qfence_lab.fleet import make_small_fleet
from qfence_lab.toml_files import format_toml


def run_concurrently(lab, *commands):
    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(lambda arguments: lab.run_cli(*arguments), commands))


def test_concurrent_edits_lose_no_field_and_revive_no_vm(start_lab):
    lab = start_lab(make_small_fleet())
    for value in range(1, 11):
        results = run_concurrently(lab, *(("vm", "set", "vm-1", option, str(value)) for option in (
            "--priority", "--max-restart", "--max-relocate")))
        assert [result.returncode for result in results] == [0, 0, 0]
        spec = json.loads(lab.run_cli("vm", "show", "vm-1", "--json").stdout)["spec"]
        assert [spec["priority"], spec["max_restart"], spec["max_relocate"]] == [value] * 3
    for _ in range(20):
        assert lab.run_cli("vm", "add", "spare", "--memory-mib", "1", "--vcpus", "1", "--state",
                           "disabled").returncode == 0
        removal, _ = run_concurrently(lab, ("vm", "remove", "spare"),
                                      ("vm", "set", "spare", "--priority", "7"))
        assert removal.returncode == 0 and "spare" not in lab.get_vms()


def test_lagging_host_honors_no_removed_token_and_denies_no_new_one(start_lab, tmp_path):
    lab = start_lab(make_small_fleet())
    lagging = next(host for host in lab.cluster.hosts.values() if host.name != lab.get_leader())
    lab.inject("degrade", hosts=[lagging.name], delay_ms=300)
    token_path, config_path = tmp_path / "token", tmp_path / "client.toml"
    config_path.write_text(format_toml({
        "endpoints": [lagging.api_address], "token_file": str(token_path),
        "ca_file": str(lab.cluster.client_config_path.with_name("ca.pem"))}))

    def run_with_token(*arguments):
        return lab.run_cli(*arguments, "--config", config_path)
    token_path.write_text(lab.send_request("POST", "/v1/tokens", {"name": "ci", "role": "admin"})
                          .parse_body()["token"])
    result = run_with_token("vm", "show", "vm-1")
    assert result.returncode == 0 or "not current" in result.stderr
    assert run_with_token("vm", "show", "vm-1").returncode == 0
    assert lab.send_request("DELETE", "/v1/tokens/ci").status == 200
    assert "removed" in run_with_token("vm", "disable", "vm-1").stderr
    assert lab.get_vms()["vm-1"]["enabled"]
