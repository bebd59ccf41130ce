"""Commands that read, modify and write, while another one changes the same record."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from qfence_lab.fleet import make_small_fleet
from qfence_lab.processes import get_program_path


def test_concurrent_rule_edits_lose_no_list(start_lab):
    lab = start_lab(make_small_fleet(3))

    def set_rule(options):
        return lab.run_cli("rule", "set", "preferred-location", "near", *options).returncode
    assert set_rule(["--vms", "vm-1", "--racks", "r1"]) == 0
    lab.inject("degrade", hosts=[lab.get_leader()], delay_ms=50)
    for number in [2, 1] * 2:
        with ThreadPoolExecutor() as pool:
            statuses = pool.map(set_rule, [["--vms", f"vm-{number}"], ["--racks", f"r{number}"]])
        assert list(statuses) == [0, 0]
        rule, = lab.get_json("/v1/rules")["rules"]
        assert (rule["vms"], rule["racks"]) == ([f"vm-{number}"], [f"r{number}"])


def test_old_ca_stays_trusted_after_a_concurrent_rotation(direct_cluster):
    direct_cluster.start_new_cluster(3)
    command = [get_program_path("qfence"), "cluster", "rotate-keys", "--ca",
               "--config", direct_cluster.directory / "client.toml"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as replacement:
        assert any("step 2 of" in line for line in replacement.stderr)
        replacement.send_signal(signal.SIGSTOP)
        try:
            direct_cluster.run_cli("cluster", "rotate-keys", "h3")
        finally:
            replacement.send_signal(signal.SIGCONT)
        replacement.communicate()
    direct_cluster.get_json("vm", "list", "--stale", via=3)
    direct_cluster.wait_for_hosts(1, 2, 3)


def test_trusted_cas_are_not_replaced_after_a_change_of_keys(start_lab):
    lab = start_lab(make_small_fleet(3))
    body = {"pem": lab.get_json("/v1/keys")["ca_pem"] * 2}
    response = lab.send_request("POST", "/v1/keys/trust", body, headers={"If-Match": '"keys-0"'})
    assert response.status == 412
