"""Open bugs of keys, restores, commands and the daemon's restart."""

import ctypes
import os
import shutil
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from block_service import TIMEOUT_S, split_address
from known_issue import check_promise, mark_known_issue, mark_slow, poll_condition
from libvirt_guests import find_pids
from qfence_lab.fleet import make_small_fleet
from qfence_lab.processes import get_program_path

SYS_PIDFD_GETFD = 438


@mark_known_issue("if all founders are installed again from `cluster init`, they found it anew")
def test_founding_states_of_all_founders_lose_no_change(direct_cluster, tmp_path):
    cluster = direct_cluster
    cluster.initialize_hosts(3)
    shutil.copytree(cluster.directory / "hosts", tmp_path / "founding")
    cluster.start_hosts(1, 2, 3)
    cluster.wait_for_hosts(1, 2, 3)
    cluster.add_host(4)
    cluster.get_json("vm", "add", "db", "--memory-mib", 16, "--vcpus", 1)
    cluster.stop_hosts(1, 2, 3, 4)
    for number in (1, 2, 3):
        shutil.rmtree(cluster.get_host_directory(number))
        shutil.copytree(tmp_path / f"founding/h{number}", cluster.get_host_directory(number))
    cluster.start_hosts(1, 2, 3)

    def has_lost_vm():
        result = cluster.run_cli("vm", "list", "--json", "--timeout-s", 10, via=1)
        return result.returncode == 0 and '"db"' not in result.stdout
    check_promise(not poll_condition(has_lost_vm, 60))


@mark_known_issue("a client sends its token to whoever holds a removed host's key")
def test_client_sends_no_token_to_a_removed_host(direct_cluster):
    cluster = direct_cluster
    cluster.start_new_cluster(4)
    cluster.stop_hosts(4)
    cluster.wait_for_hosts(1, 2, 3)
    cluster.get_json("host", "remove", "h4")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(next(cluster.get_host_directory(4).rglob("host-*.pem")))
    request = b""
    with ThreadPoolExecutor() as executor, socket.create_server(
            split_address(cluster.describe_host(4)["api_address"])) as listener:
        listener.settimeout(TIMEOUT_S)
        executor.submit(cluster.run_cli, "vm", "list", via=4)
        with suppress(ssl.SSLError, ConnectionError), context.wrap_socket(
                listener.accept()[0], server_side=True) as connection:
            request = connection.recv(1 << 16)
            connection.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 2\r\n\r\n{}")
    check_promise(b"Bearer" not in request)


@mark_known_issue("a restore from another directory, with an earlier clock, gets lower epochs")
def test_restore_of_a_copied_backup_exceeds_the_earlier_epochs(direct_cluster, tmp_path):
    cluster = direct_cluster
    cluster.start_new_cluster(1)
    cluster.get_json("cluster", "backup", tmp_path / "backup")

    def restore_backup(name, epoch_floor=None):
        (directory := tmp_path / name).mkdir()
        floor_path = directory / ".qfence-epoch-floor"
        if epoch_floor:
            floor_path.write_text(f"{epoch_floor}\n")
        cluster.get_json("cluster", "restore", cluster.write_description(1), "--backup",
                         shutil.copy(tmp_path / "backup", directory), "--output",
                         directory / "output", "--old-hosts-are-stopped")
        return int(floor_path.read_text())

    # The floor stands for a clock that is an hour ahead.
    earlier_floor = restore_backup("ahead", restore_backup("now") + 3_600_000 * 1024)
    check_promise(restore_backup("corrected") > earlier_floor)


@contextmanager
def hold_sockets(pid):
    """Keeps the sockets of `pid` open, as its thread in an uninterruptible call would."""
    with ExitStack() as stack:
        stack.callback(os.close, pidfd := os.pidfd_open(pid))
        socket_count = 0
        for path in Path(f"/proc/{pid}/fd").iterdir():
            if path.is_socket() and (descriptor := ctypes.CDLL(None).syscall(
                    SYS_PIDFD_GETFD, pidfd, int(path.name), 0)) >= 0:
                stack.callback(os.close, descriptor)
                socket_count += 1
        if not socket_count:
            pytest.skip("pidfd_getfd is not permitted")
        yield


@mark_slow
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@mark_known_issue("a daemon that is killed inside an fsync keeps its ports from its successor")
def test_host_keeps_its_lease_while_a_killed_daemon_holds_its_ports(start_unchecked_lab):
    lab = start_unchecked_lab(make_small_fleet(3, vm_count=3))
    with hold_sockets(lab.hosts["r1-h1"].daemon.pid):
        lab.inject("crash", hosts=["r1"], target="daemon")
        lab.inject("restart", hosts=["r1"])
        check_promise(not poll_condition(
            lambda: lab.get_hosts("r2")["r1-h1"]["state"] != "online", 15))


@mark_known_issue("stopping the watchdog kills its host's VMs without a handover")
def test_stop_of_the_watchdog_kills_no_vm(start_unchecked_lab):
    document = make_small_fleet(3, vm_count=1, lease_ms=None)
    document["vms"][0] |= {"live_migration": True}
    lab = start_unchecked_lab(document)
    os.kill(lab.hosts[lab.get_vms()["vm-1"]["host"]].watchdog.pid, signal.SIGTERM)
    check_promise(not poll_condition(lambda: not find_pids(lab, "vm-1"), 5))


@mark_known_issue("a program that cannot create a thread for 5 s exits")
def test_daemon_outlasts_a_shortage_of_threads(direct_cluster):
    direct_cluster.initialize_hosts(1)
    # A thread's stack has the size of RLIMIT_STACK, so no thread fits in RLIMIT_AS.
    with subprocess.Popen(
            ["prlimit", f"--stack={2**30}", f"--as={2**30}", get_program_path("qfenced"),
             "--config", direct_cluster.get_host_directory(1) / "qfenced.toml"]) as daemon:
        has_exited = poll_condition(lambda: daemon.poll() is not None, 10)
        daemon.kill()
    check_promise(not has_exited)
