"""`qfence cluster init`, and the configuration and start of qfenced."""

import json
import stat

import pytest

from direct_cluster import run_program

DESCRIPTION = """\
name = "test"
[settings]
lease_ms = 8000
[daemon]
hypervisor = "none"
[[hosts]]
name = "h1"
rack = "r1"
addresses = ["127.0.0.1:7400"]
api_address = "127.0.0.1:7401"
[[hosts]]
name = "h2"
rack = "r2"
addresses = ["127.0.0.2:7400"]
api_address = "127.0.0.2:7401"
"""


@pytest.mark.parametrize("old, new, line_number, expected_text", [
    ("8000", "100", 3, "lease_ms"),
    ("8000", '"8s"', 3, "lease_ms: expected an integer"),
    ("lease_ms", "leese_ms", 3, "unknown field 'leese_ms'"),
    ('"none"', '"xen"', 5, "hypervisor must be one of"),
    ('"h2"', '"h1"', 12, "used twice"),
    ('"h2"', '"../h2"', 12, "name"),
    ("127.0.0.2:7400", "127.0.0.1:7400", 14, "repeats 127.0.0.1:7400"),
    ("127.0.0.2:7400", "h2:7400", 14, "must be IP:PORT"),
    ("127.0.0.2:7400", "0.0.0.0:7400", 14, "0.0.0.0:7400"),
    ('api_address = "127.0.0.2:7401"', "", 11, "api_address is required"),
    ('"r2"', '"r2', 13, "string"),
    ("lease_ms = 8000", "failover_delay_ms = 4499", 3, "failover_delay_ms=4499"),
    ('2:7401"', '2:7401"\n[[racks]]\nname = "r3"\nfailover_delay_ms = 0', 17, "rack of no host"),
    ('2:7401"', '2:7401"\n[[racks]]\nname = "r2"\nfailover_delay_ms = 1', 18, "between 4500"),
    pytest.param("lease_ms", "a." * 300_000 + "a", 3, "dots", id="deep-key"),
])
def test_bad_description_names_the_line_and_writes_nothing(
        tmp_path, old, new, line_number, expected_text):
    path = tmp_path / "cluster.toml"
    path.write_text(DESCRIPTION.replace(old, new))
    result = run_program("qfence", "cluster", "init", path, "--output", tmp_path / "output")
    assert result.returncode == 2
    assert f"{path}:{line_number}: " in result.stderr
    assert expected_text in result.stderr
    assert not (tmp_path / "output").exists()


def test_rack_delay_of_the_description_reaches_the_cluster(direct_cluster):
    path = direct_cluster.write_description(1)
    rack = direct_cluster.describe_host(1)["rack"]
    path.write_text(f'{path.read_text()}\n[[racks]]\nname = "{rack}"\nfailover_delay_ms = 20000\n')
    direct_cluster.get_json("cluster", "init", path, "--output", direct_cluster.directory)
    direct_cluster.start_hosts(1)
    direct_cluster.wait_for_hosts(1)
    assert direct_cluster.get_json("cluster", "failover")["racks"][0]["failover_delay_ms"] == 20000


def test_init_protects_secrets_and_never_overwrites_them(direct_cluster):
    direct_cluster.initialize_hosts(1)
    paths = [direct_cluster.directory / name
             for name in ("ca.key", "admin.token", "hosts/h1/keys/host-1.pem")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
    contents = [path.read_bytes() for path in paths]
    result = run_program("qfence", "cluster", "init", direct_cluster.write_description(1),
                         "--output", direct_cluster.directory)
    assert result.returncode == 2
    assert [path.read_bytes() for path in paths] == contents


@pytest.mark.parametrize("arguments, expected_text", [
    (["--set", "dscp=64"], "dscp must be from 0 to 63"),
    (["--set", "drop_packets=true"], "unknown key drop_packets"),
    (["--set", 'keys_directory="absent"'], "absent/members.pb"),
    (["--listen", "127.0.0.1"], "listen must be IP:PORT"),
    (["--listen", "127.0.0.1:1", "--listen", "127.0.0.1:2"], "one for each of its links"),
])
def test_daemon_refuses_bad_options(direct_cluster, arguments, expected_text):
    direct_cluster.initialize_hosts(1)
    check = ["--config", direct_cluster.get_host_directory(1) / "qfenced.toml", "--check"]
    assert run_program("qfenced", *check).returncode == 0
    result = run_program("qfenced", *check, *arguments)
    assert result.returncode == 2
    assert expected_text in result.stderr


def test_daemon_serves_without_a_watchdog_and_excludes_a_second_daemon(direct_cluster):
    direct_cluster.initialize_hosts(1)
    directory = direct_cluster.get_host_directory(1)
    direct_cluster.start_hosts(1, arguments=[
        "--set", 'hypervisor="simvm"',
        "--set", 'log_level="debug"', "--storage", direct_cluster.subnet.get_shard_address(0)])
    direct_cluster.wait_for_hosts(1)
    assert run_program("qfenced", "--config", directory / "qfenced.toml").returncode == 2
    direct_cluster.get_json("vm", "add", "db", "--memory-mib", 1024, "--vcpus", 1)
    assert direct_cluster.get_json("vm", "list")["vms"][0]["state"] == "queued"

    direct_cluster.stop_hosts(1)
    log = (directory / "qfenced.log").read_text()
    assert {"started", "elected", "exiting"} <= {
        json.loads(line)["message"] for line in log.splitlines()}
    assert (direct_cluster.directory / "admin.token").read_text().strip() not in log


def test_daemon_refuses_to_ignore_the_founding_state(direct_cluster):
    direct_cluster.initialize_hosts(1)
    directory = direct_cluster.get_host_directory(1)
    option = ["--set", 'state_directory="moved"']
    result = run_program("qfenced", "--config", directory / "qfenced.toml", "--check", *option)
    assert result.returncode == 2 and f"mv -T {directory}/state {directory}/moved" in result.stderr
    (directory / "state").rename(directory / "moved")
    direct_cluster.start_hosts(1, arguments=option)
    direct_cluster.wait_for_hosts(1)


def test_restore_names_a_file_that_is_no_backup(direct_cluster):
    path = direct_cluster.write_description(1)
    result = run_program("qfence", "cluster", "restore", path, "--backup", path,
                         "--output", direct_cluster.directory, "--old-hosts-are-stopped")
    assert result.returncode == 2 and f"--backup {path}: " in result.stderr
