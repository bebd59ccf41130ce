"""A daemon must start and keep working although a link, its state disk or its event log fails."""

import contextlib
import os
import tomllib

import pytest

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import LiveLab, wait_until
from qfence_lab.toml_files import format_toml

ABSENT_ADDRESS = "192.0.2.1:7400"  # Only bound; no peer has it, so nothing is sent there.


def test_daemon_starts_while_one_link_has_no_address(direct_cluster):
    path = direct_cluster.write_description(1)
    description = tomllib.loads(path.read_text())
    description["hosts"][0]["addresses"].append(ABSENT_ADDRESS)
    description["settings"]["service_links"] = [0]
    path.write_text(format_toml(description))
    direct_cluster.get_json("cluster", "init", path, "--output", direct_cluster.directory)
    direct_cluster.start_hosts(1)
    direct_cluster.wait_for_hosts(1)


def test_daemon_without_any_address_names_the_cause(direct_cluster):
    direct_cluster.initialize_hosts(1)
    direct_cluster.start_hosts(1, arguments=["--set", f'listen=["{ABSENT_ADDRESS}"]'])
    assert direct_cluster.daemons.pop(1).wait(60) != 0
    log = (direct_cluster.get_host_directory(1) / "qfenced.log").read_text()
    assert f"{ABSENT_ADDRESS}: Cannot assign requested address" in log


@pytest.mark.parametrize("name", ["events", "qfenced.log"])
def test_blocked_log_blocks_no_request(direct_cluster, name):
    direct_cluster.initialize_hosts(1)
    directory = direct_cluster.get_host_directory(1)
    os.mkfifo(directory / name)
    with open(os.open(directory / name, os.O_RDWR | os.O_NONBLOCK), "wb") as pipe:
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe.fileno(), bytes(4096))
        direct_cluster.start_hosts(1, arguments=["--set", f'event_log="{directory}/events"'])
        try:
            direct_cluster.wait_for_hosts(1)
            direct_cluster.get_json("vm", "add", "db", "--memory-mib", 1024, "--vcpus", 1)
        finally:
            os.read(pipe.fileno(), 1 << 20)
        assert direct_cluster.list_names("vm") == ["db"]


def test_host_whose_daemon_fails_at_each_start_is_fenced(tmp_path, request):
    lab = LiveLab(make_small_fleet(), tmp_path)  # start_lab permits no exit of a daemon.
    request.addfinalizer(lab.stop)
    host = next(host for host in lab.hosts if host != lab.get_leader())
    lab.inject("crash", hosts=[host], target="daemon")
    path = lab.hosts[host].config_path
    path.write_text(format_toml(tomllib.loads(path.read_text()) | {"api_listen": ABSENT_ADDRESS}))

    def is_fenced_after_failed_start():
        lab.inject("restart", hosts=[host])
        return lab.get_json(f"/v1/hosts/{host}")["host"]["state"] == "fenced"

    wait_until(is_fenced_after_failed_start)


def test_removal_that_needs_a_failing_disk_is_refused(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    failing_host, removed_host = (host for host in lab.hosts if host != lab.get_leader())
    lab.inject("disk_fault", hosts=[failing_host], mode="failing")
    wait_until(lambda: lab.get_json("/v1/status")["state_disks"]["failing_hosts"])
    error = lab.run_cli("host", "remove", removed_host).stderr
    assert "working disk" in error and f"`qfence host undrain {removed_host}`" in error
    assert lab.run_cli("cluster", "set", "preemption=true").returncode == 0


@pytest.mark.parametrize("fault_s", [5, 600])
def test_restart_on_failing_disk_stops_no_vm_and_still_restarts_a_crashed_one(start_lab, fault_s):
    lab = start_lab(make_small_fleet())
    host = next(host for host in lab.hosts if host != lab.get_leader())
    name, vm = next(item for item in lab.get_vms().items() if item[1]["host"] == host)
    lab.inject("disk_fault", hosts=[host], mode="failing", for_s=fault_s)
    lab.inject("crash", hosts=[host], target="daemon")
    lab.inject("restart", hosts=[host])
    lab.inject("kill_vm", vms=[name])
    wait_until(lambda: lab.get_vms()[name]["epoch"] > vm["epoch"])
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok == (fault_s == 5))
    evidence = lab.stop()
    assert not evidence.get_fenced_hosts()
    assert evidence.get_interrupted_vms() == {name}
