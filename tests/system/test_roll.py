"""`qfence host roll`."""

import json
import os
import subprocess
from contextlib import contextmanager

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path


def make_fleet(rack_count=3, hosts_per_rack=2):
    """Only the VMs `fixed-*` cannot migrate."""
    common = {"memory_mib": 1024, "vcpus": 1, "initial_hosts": ["all"], "write_interval_ms": 100}
    host_count = rack_count * hosts_per_rack
    return make_small_fleet(rack_count, hosts_per_rack, witness=host_count % 2 == 0) | {"vms": [
        {"name": "live", "count": 2 * host_count, "live_migration": True, **common},
        {"name": "fixed", "count": 2, "live_migration": False, "boot_ms": 500, **common}]}


def get_placement(lab):
    return {name: (vm["state"], vm["host"]) for name, vm in lab.get_vms().items()}


def get_roll(lab):
    return lab.get_json("/v1/roll")["roll"]


def list_drained_hosts(lab):
    return [name for name, host in lab.get_hosts().items() if host["draining"]]


def list_restarted_vms(lab):
    return {event["vm"] for event in lab.get_json("/v1/events")["events"]
            if event["event"] == "stopping"}


class Service:
    """A command that records its host, and runs until the test releases that host."""

    def __init__(self, directory):
        self.directory = directory
        self.command = (f'cd {directory} && echo "$QFENCE_RACK" >> "started-$1" && '
                        'while ! [ -s "status-$QFENCE_HOST" ]; do sleep 0.05; done; '
                        'exit "$(cat "status-$1")"')

    def list_started_hosts(self):
        return sorted(path.name.removeprefix("started-")
                      for path in self.directory.glob("started-*"))

    def count_runs(self, host):
        return len((self.directory / f"started-{host}").read_text().split())

    def wait_for_start(self, *hosts):
        wait_until(lambda: set(hosts) <= set(self.list_started_hosts()))

    def finish(self, *hosts, exit_status=0):
        for host in hosts:
            (self.directory / f"status-{host}").write_text(str(exit_status))


@contextmanager
def start_runner(lab, service, *arguments):
    process = subprocess.Popen(
        [get_program_path("qfence"), "host", "roll", "--command", service.command, *arguments],
        env={**os.environ, "QFENCE_CONFIG": str(lab.cluster.client_config_path)},
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, 9)
            process.communicate()


def assert_exit(process, expected_status, expected_text):
    output = process.communicate(timeout=120)[0]
    assert (process.returncode, expected_text in output) == (expected_status, True), output


def test_roll_reboots_each_rack_and_restores_the_placement(start_lab, tmp_path):
    lab, service = start_lab(make_fleet()), Service(tmp_path)
    placement = get_placement(lab)
    preview = lab.run_cli("host", "roll", "--by", "rack", "--dry-run")
    assert preview.returncode == 0 and get_roll(lab) is None
    assert "2 VMs cannot migrate" in preview.stdout and "fixed-1, fixed-2" in preview.stdout
    assert "plus 3 runs of the command" in preview.stdout

    with start_runner(lab, service, "--by", "rack", "--reboot") as runner:
        for rack in ("r1", "r2", "r3"):
            hosts = lab.resolve_selector(rack)
            service.wait_for_start(*hosts)
            assert list_drained_hosts(lab) == hosts == service.list_started_hosts()[-2:]
            assert all(vm["host"] not in hosts and vm["readiness"] == "ready"
                       for vm in lab.get_vms().values())
            service.finish(*hosts)
            wait_until(lambda: "not rebooted" in str(get_roll(lab)["waits"]))
            lab.inject("shutdown", hosts=hosts)
            wait_until(lambda: not any(lab.hosts[host].get_processes() for host in hosts))
            lab.inject("restart", hosts=hosts)
        assert_exit(runner, 0, "the roll has finished")
    assert (tmp_path / "started-r2-h1").read_text() == "r2\n"
    assert get_placement(lab) == placement
    assert list_restarted_vms(lab) <= {"fixed-1", "fixed-2"}
    assert get_roll(lab) is None and not list_drained_hosts(lab)

    version = lab.get_json("/v1/status")["version"]
    assert lab.run_cli("host", "list", "--rack", "r1").stdout.count(version) == 4


def test_roll_has_one_runner_and_resumes_after_a_kill_or_a_failed_command(start_lab, tmp_path):
    lab, service = start_lab(make_fleet()), Service(tmp_path)
    placement = get_placement(lab)
    with start_runner(lab, service, "--by", "rack", "r1", "r2"):
        service.wait_for_start("r1-h1", "r1-h2")
        second = lab.run_cli("host", "roll", "--by", "host", "r3", "--command", "true")
        assert second.returncode == 1 and "another roll is unfinished" in second.stderr
        service.finish("r1-h1")
        wait_until(lambda: get_roll(lab)["hosts"][0]["serviced"])

    with start_runner(lab, service, "--resume") as replaced_runner:
        wait_until(lambda: service.count_runs("r1-h2") == 2)
        with start_runner(lab, service, "--resume") as runner:
            wait_until(lambda: service.count_runs("r1-h2") == 3)
            service.finish("r1-h2")
            assert_exit(replaced_runner, 4, "another runner has resumed the roll")
            service.finish("r2-h1")
            service.finish("r2-h2", exit_status=3)
            assert_exit(runner, 4, "the command for host r2-h2 exited with status 3")
    assert list_drained_hosts(lab) == ["r2-h1", "r2-h2"]
    assert "stopped at batch 2 of 2" in lab.run_cli("status").stdout

    service.finish("r2-h2")
    result = lab.run_cli("host", "roll", "--resume", "--command", service.command, "--json")
    assert (result.returncode, json.loads(result.stdout)["batch_count"]) == (0, 2)
    assert [service.count_runs(host) for host in service.list_started_hosts()] == [1, 3, 1, 2]
    assert get_placement(lab) == placement


def test_failure_of_another_host_stops_the_roll_with_its_batch_in_service(start_lab, tmp_path):
    lab, service = start_lab(make_fleet(5, 1)), Service(tmp_path)
    with start_runner(lab, service, "--by", "host") as runner:
        service.wait_for_start("r1-h1")
        lab.inject("crash", hosts=["r3"])
        wait_until(lambda: lab.get_hosts("r2")["r3-h1"]["state"] != "online")
        service.finish(*lab.hosts)
        assert_exit(runner, 4, "host r3-h1 was revoked")
    assert service.list_started_hosts() == ["r1-h1"] and not list_drained_hosts(lab)

    with start_runner(lab, service, "--resume") as runner:
        assert_exit(runner, 4, "has finished, but has skipped 1 host: r3-h1")
    assert service.list_started_hosts() == ["r1-h1", "r2-h1", "r4-h1", "r5-h1"]
    assert {state for state, _ in get_placement(lab).values()} == {"running"}


def test_roll_that_cannot_finish_or_has_bad_options_stores_nothing(start_lab):
    lab = start_lab(make_fleet(3, 1))
    assert lab.run_cli("rule", "add", "required-location", "pin", "--vms", "live-1",
                       "--hosts", "r3-h1", "--wait").returncode == 0
    for arguments, expected_status, expected_text in (
            (["--by", "host", "--dry-run"], 1, "could not drain r3-h1"),
            (["--by", "host", "--command", "true"], 1, "live-1 would find no other host"),
            (["--by", "host"], 2, "needs --command"),
            (["--by", "site", "--command", "true"], 2, "host or rack"),
            (["--by", "host", "r9", "--command", "true"], 1, "neither a host nor a rack"),
            (["--by", "host", "r1", "--command", "true", "--skip", "r1"], 2, "cannot be combined"),
            (["--resume", "--command", "true"], 1, "no roll is in progress"),
            (["--cancel"], 1, "no roll is in progress")):
        result = lab.run_cli("host", "roll", *arguments)
        assert result.returncode == expected_status and expected_text in result.stderr, result
        assert get_roll(lab) is None and not list_drained_hosts(lab)
