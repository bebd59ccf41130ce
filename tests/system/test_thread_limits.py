"""Each program names the cause if the system refuses it a thread."""

import json
import resource
import subprocess

import pytest

from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path

# RLIMIT_NPROC does not bind root. A thread's stack has the size of RLIMIT_STACK, so RLIMIT_AS
# limits the threads of any user.
STACK_BYTES = 2**30


def run_with_thread_limit(thread_count, name, *arguments):
    address_space_bytes = (thread_count + 1) * STACK_BYTES
    return subprocess.run(
        ["prlimit", f"--stack={STACK_BYTES}", f"--as={address_space_bytes}",
         get_program_path(name), *arguments], capture_output=True, text=True, timeout=60)


def assert_thread_error(result, expected_status=2):
    assert result.returncode == expected_status, result.stderr
    assert "cannot create the thread '" in result.stderr and "RLIMIT_NPROC" in result.stderr


@pytest.mark.parametrize("thread_count", [0, 1, 2])
def test_daemon_reports_each_thread_of_its_start(direct_cluster, thread_count):
    direct_cluster.initialize_hosts(1)
    config_path = direct_cluster.get_host_directory(1) / "qfenced.toml"
    assert_thread_error(run_with_thread_limit(thread_count, "qfenced", "--config", config_path))


def test_running_daemon_reports_its_analysis_thread(direct_cluster):
    stack_limits = resource.getrlimit(resource.RLIMIT_STACK)
    direct_cluster.initialize_hosts(1)
    resource.setrlimit(resource.RLIMIT_STACK, (STACK_BYTES, stack_limits[1]))
    try:
        direct_cluster.start_hosts(1)
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, stack_limits)
    wait_until(lambda: direct_cluster.run_cli("vm", "list").returncode == 0)
    pid = direct_cluster.daemons[1].pid
    with open(f"/proc/{pid}/statm") as file:
        limit = int(file.read().split()[0]) * resource.getpagesize() + STACK_BYTES // 2
    resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))
    direct_cluster.run_cli("status", "--timeout-s", 1)
    assert direct_cluster.daemons.pop(1).wait(60) == 2
    log = (direct_cluster.get_host_directory(1) / "qfenced.log").read_text()
    assert "qfenced: cannot create the thread 'api-analysis'" in log


def test_watchdog_reports_its_thread(tmp_path):
    assert_thread_error(run_with_thread_limit(
        0, "qfence-lab-watchdog", "--stand-in", "--host", "h1",
        "--runtime-directory", tmp_path, "--state-directory", tmp_path))


def test_block_service_reports_its_thread(tmp_path):
    assert_thread_error(run_with_thread_limit(
        1, "qfence-blockd", "--directory", tmp_path, "--listen", "127.0.0.1:0"))


def test_lab_network_reports_its_thread(tmp_path):
    path = tmp_path / "topology.json"
    path.write_text(json.dumps({"version": 1, "seed": 1, "thread_count": 1}))
    assert_thread_error(run_with_thread_limit(1, "qfence-labnet", path))


def test_cluster_init_reports_its_thread(direct_cluster):
    assert_thread_error(run_with_thread_limit(
        0, "qfence", "cluster", "init", direct_cluster.write_description(1),
        "--output", direct_cluster.directory), expected_status=1)
