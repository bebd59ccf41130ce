"""Reboots in a bare majority, copied and failing state directories, and log rotation."""

import signal
import time

import pytest

from placement_helpers import list_followers
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def is_ready(lab, host):
    return lab.send_request("GET", "/readyz", via=host).is_ok


@pytest.mark.parametrize("action", ["shutdown", "crash"])
def test_reboot_completes_a_bare_majority(start_lab, action):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=3))
    if action == "crash":
        result = lab.run_cli("cluster", "set", "trust_intact_disks=true")
        assert result.returncode == 0, result.stderr
    absent_host, rebooted_host = list_followers(lab)
    lab.inject("crash", hosts=[absent_host])
    wait_until(lambda: lab.get_hosts()[absent_host]["state"] == "fenced")
    assert "the majority is bare" in lab.run_cli("doctor").stdout
    lab.inject(action, hosts=[rebooted_host])
    wait_until(lambda: not lab.hosts[rebooted_host].get_processes())
    lab.inject("restart", hosts=[rebooted_host])

    wait_until(lambda: is_ready(lab, rebooted_host))
    wait_until(lambda: lab.get_hosts()[rebooted_host]["state"] == "online")
    wait_until(lambda: all(vm["state"] == "running" for vm in lab.get_vms().values()))


def test_copied_directories_and_a_lagging_host_wait_for_the_newest_log(start_lab):
    lab = start_lab(make_small_fleet(rack_count=4, vm_count=4))
    leader = lab.get_leader()
    lagging_host, *restored_hosts = list_followers(lab)
    lab.inject("crash", hosts=[lagging_host])
    assert lab.inject("request", op="disable", vm="vm-1", via=leader)["result"] == "ok"
    lab.inject("crash", hosts=["all"])
    lab.inject("restart", hosts=restored_hosts, disk="stale")
    lab.inject("restart", hosts=[lagging_host])

    time.sleep(4)
    assert not is_ready(lab, lagging_host)
    lab.inject("restart", hosts=[leader])
    assert not lab.get_vms(via=lagging_host)["vm-1"]["enabled"]


@pytest.mark.parametrize("mode", ["full", "failing"])
def test_idle_cluster_reports_a_faulty_state_disk(start_lab, mode):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=3))
    faulty_host, other_host = list_followers(lab)
    lab.inject("disk_fault", hosts=[faulty_host], mode=mode, for_s=600)

    wait_until(lambda: lab.get_json("/v1/status", via=other_host)["state_disks"]["failing_hosts"]
               == [faulty_host])
    assert not is_ready(lab, faulty_host) and is_ready(lab, other_host)
    assert f"state disk is full or failing: {faulty_host}" in lab.run_cli("doctor").stdout
    assert b"qfence_state_disk_failing 1" in lab.send_request(
        "GET", "/metrics", via=faulty_host).content


def test_sighup_reopens_the_event_log(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=3))
    host = lab.hosts[lab.get_leader()]
    rotated_path = host.event_log_path.rename(host.directory / "rotated.jsonl")
    host.daemon.send_signal(signal.SIGHUP)
    wait_until(host.event_log_path.exists)
    assert lab.run_cli("vm", "relocate", "vm-1", "--wait").returncode == 0
    new_rows = host.event_log_path.read_text()
    assert "vm-1" in new_rows
    host.event_log_path.write_text(rotated_path.read_text() + new_rows)  # For the checker.
