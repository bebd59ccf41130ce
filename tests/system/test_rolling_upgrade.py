"""Clusters and files of the previous release, with its real programs."""

import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest

from direct_cluster import open_direct_cluster
from previous_release import provide_bin_directory, use_previous_release
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until

MAX_ELECTION_COUNT = 60
MAX_COMPACTION_ENTRY_COUNT = 10_000
CURRENT = os.environ["QFENCE_BIN_DIRECTORY"]


@pytest.fixture
def previous(monkeypatch):
    """The directory of the previous release's programs, which new processes then use."""
    directory = str(provide_bin_directory(Path(CURRENT)))
    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", directory)
    return directory


def list_vm_records(lab, via):
    """The fields that both releases report, for the VMs without request load."""
    return {name: [vm[key] for key in ("state", "host", "epoch", "enabled", "priority")]
            for name, vm in lab.get_vms(via).items() if not name.startswith("busy")}


class MixedCluster:
    """Request load changes the VMs busy-N only. The watchdogs stay at the previous release."""

    def __init__(self, start_lab, monkeypatch, renewal_mode, further_vm_groups=(),
                 hosts_per_rack=8):
        self.monkeypatch = monkeypatch
        self.previous = os.environ["QFENCE_BIN_DIRECTORY"]
        document = make_small_fleet(4, hosts_per_rack, vm_count=8 * hosts_per_rack,
                                    renewal_mode=renewal_mode)
        document["vms"] += [{"name": "busy", "count": 32, "memory_mib": 1, "vcpus": 1},
                            *further_vm_groups]
        self.lab = start_lab(document)
        self.lab.inject("load", rate_per_s=50, vms=["busy"], for_s=600)
        self.upgraded_hosts = set()
        self.crashed_hosts = set()
        self.recovered_vms = set()

    def list_live_hosts(self):
        return [host for host in self.lab.hosts if host not in self.crashed_hosts]

    def stop_daemon(self, host):
        async def stop():
            self.lab.hosts[host].daemon.kill(signal.SIGTERM)
            return await self.lab.hosts[host].daemon.wait_for_exit()
        assert self.lab.run_coroutine(stop()) == 0

    def start_daemon(self, host, disk="keep"):
        self.monkeypatch.setenv("QFENCE_BIN_DIRECTORY",
                                CURRENT if host in self.upgraded_hosts else self.previous)
        self.lab.inject("restart", hosts=[host], disk=disk)
        wait_until(lambda: self.lab.send_request("GET", "/readyz", via=host).is_ok,
                   description=f"the readiness of {host}")

    def upgrade_hosts(self, hosts):
        for host in hosts:
            self.stop_daemon(host)
            self.upgraded_hosts.add(host)
            self.start_daemon(host)

    def elect_leader(self, is_upgraded):
        for _ in range(MAX_ELECTION_COUNT):
            leader = self.lab.get_leader()
            if (leader in self.upgraded_hosts) == is_upgraded:
                return
            self.stop_daemon(leader)
            wait_until(lambda: self.lab.get_leader() != leader)
            self.start_daemon(leader)
        pytest.fail(f"no host with is_upgraded={is_upgraded} won in {MAX_ELECTION_COUNT} elections")

    def crash_follower_and_recover(self):
        victim = next(host for host in self.list_live_hosts() if host != self.lab.get_leader())
        vms = {name for name, vm in self.lab.get_vms().items()
               if vm["host"] == victim and name.startswith("vm")}
        self.lab.inject("crash", hosts=[victim])
        wait_until(lambda: all(vm["state"] == "running" and vm["host"] != victim
                               for name, vm in self.lab.get_vms().items() if name in vms))
        self.crashed_hosts.add(victim)
        self.recovered_vms |= vms


@pytest.mark.parametrize("renewal_mode", ["all_to_all", "aggregated"])
def test_rolling_upgrade_fences_only_crashed_hosts(start_lab, monkeypatch, previous, renewal_mode):
    cluster = MixedCluster(start_lab, monkeypatch, renewal_mode)
    cluster.upgrade_hosts(cluster.list_live_hosts()[1::2])
    for is_upgraded in (False, True, False):
        cluster.elect_leader(is_upgraded)
        cluster.crash_follower_and_recover()
    cluster.upgrade_hosts([host for host in cluster.list_live_hosts()
                           if host not in cluster.upgraded_hosts])

    evidence = cluster.lab.stop()
    assert evidence.get_fenced_hosts() == cluster.crashed_hosts
    assert cluster.recovered_vms == {
        name for name in evidence.get_interrupted_vms() if name.startswith("vm")}


def test_each_version_installs_the_snapshot_of_each_version(start_lab, monkeypatch, previous):
    # With these VMs, the snapshot has two chunks and does not stay in the leader's memory.
    cluster = MixedCluster(start_lab, monkeypatch, "aggregated", [
        {"name": "disabled", "count": 6000, "memory_mib": 1, "vcpus": 1, "enabled": False}])
    lab = cluster.lab
    cluster.upgrade_hosts(cluster.list_live_hosts()[1::2])
    lab.inject("load", rate_per_s=500, vms=["disabled"], mix={"disable": 1}, for_s=25)
    wait_until(lambda: lab.get_json("/v1/status")["revision"] > MAX_COMPACTION_ENTRY_COUNT)
    for is_leader_upgraded, is_follower_upgraded in itertools.product((False, True), repeat=2):
        cluster.elect_leader(is_leader_upgraded)
        follower = next(host for host in lab.hosts if host != lab.get_leader()
                        and (host in cluster.upgraded_hosts) == is_follower_upgraded)
        cluster.stop_daemon(follower)
        cluster.start_daemon(follower, disk="empty")
        assert list_vm_records(lab, follower) == list_vm_records(lab, "leader")
    assert not lab.stop().get_fenced_hosts()


def test_feature_version_rises_with_the_last_host_and_ends_downgrades(
        start_lab, monkeypatch, previous):
    cluster = MixedCluster(start_lab, monkeypatch, "all_to_all", hosts_per_rack=1)
    lab = cluster.lab
    last_host, downgraded_host, *other_hosts = cluster.list_live_hosts()
    via = other_hosts[0]
    cluster.upgrade_hosts([downgraded_host, *other_hosts])
    cluster.stop_daemon(downgraded_host)
    cluster.upgraded_hosts.remove(downgraded_host)
    cluster.start_daemon(downgraded_host)

    def set_newer_setting():
        return lab.send_request("PATCH", "/v1/settings", {"failover_delay_ms": 0}, via=via)

    def assert_replicas_agree():
        wait_until(lambda: all(list_vm_records(lab, host) == list_vm_records(lab, "leader")
                               for host in lab.hosts))

    for is_upgraded, vm in ((False, "vm-1"), (True, "vm-2")):
        cluster.elect_leader(is_upgraded)
        assert lab.send_request("POST", f"/v1/vms/{vm}/relocate", {}, via=via).is_ok
        assert b"needs feature_version=3" in set_newer_setting().content
        assert_replicas_agree()
        assert lab.get_json("/v1/status", via)["feature_version"]["current"] == 2
    wait_until(lambda: set(lab.get_json("/v1/status", via)["feature_version"]["outdated_hosts"])
               == {last_host, downgraded_host})

    cluster.upgrade_hosts([downgraded_host, last_host])
    wait_until(lambda: set_newer_setting().is_ok)
    wait_until(lambda: lab.get_json("/v1/status", last_host)["feature_version"]["current"] == 3)
    assert_replicas_agree()
    cluster.stop_daemon(last_host)
    result = subprocess.run([f"{previous}/qfenced", "--config", lab.hosts[last_host].config_path],
                            capture_output=True, text=True, timeout=30)
    assert "it has format version 4" in result.stderr
    cluster.start_daemon(last_host)
    assert not lab.stop().get_fenced_hosts()


def test_files_of_a_cluster_that_lost_power_open_whole(start_lab, monkeypatch, previous):
    lab = start_lab(make_small_fleet() | {"storage": {"mode": "enforce"}})
    assert lab.run_cli("vm", "relocate", "vm-1", "--wait").returncode == 0
    assert lab.run_cli("vm", "disable", "vm-2", "--wait").returncode == 0
    previous_vms = lab.get_vms()
    audit_records = lab.get_json("/v1/audit")["records"]
    lab.inject("crash", hosts=["all"])

    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", CURRENT)
    lab.inject("crash_storage")
    lab.inject("restart", hosts=["all"])
    assert lab.get_json("/v1/audit")["records"] == audit_records
    wait_until(lambda: {name for name, vm in lab.get_vms().items()
                        if vm["state"] != "running" or vm["epoch"] <= previous_vms[name]["epoch"]}
               == {"vm-2"})


def start_mixed_lab(start_lab):
    """Returns a lab of the previous release, and its one upgraded host, a follower."""
    with use_previous_release():
        lab = start_lab(make_small_fleet(3, vm_count=1, lease_ms=None))
    host = next(host for host in lab.hosts if host != lab.get_leader())
    lab.inject("crash", hosts=[host], target="daemon")
    lab.inject("restart", hosts=[host])
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)
    return lab, host


def test_retries_report_the_stored_request_through_each_release(start_lab):
    lab, upgraded_host = start_mixed_lab(start_lab)
    spec = {"name": "db", "memory_mib": 16, "vcpus": 1, "enabled": False,
            "libvirt_xml": make_domain_xml("db", """<disk type='file'>
                <driver name='qemu' type='raw' cache='none' io='threads'/>
                <source file='/images/db'/><target dev='vda'/></disk>""")}

    def send_until_answered(host):
        return wait_until(lambda: 200 <= (exchange := lab.send_request(
            "POST", "/v1/vms", spec, host, {"Idempotency-Key": "add"})).status < 500 and exchange)

    assert send_until_answered(upgraded_host).is_ok
    assert send_until_answered(min(set(lab.hosts) - {upgraded_host})).is_ok

    command = ["vm", "set", "vm-1", "--endpoint", lab.hosts[upgraded_host].api_address]
    first_change = [*command, "--priority", 7, "--idempotency-key", "first"]
    for arguments in (first_change, [*command, "--max-restart", 9], first_change):
        assert lab.run_cli(*arguments).returncode == 0


def test_status_names_a_leader_of_the_previous_release(start_lab):
    lab, host = start_mixed_lab(start_lab)
    wait_until(lambda: set(lab.get_json("/v1/status", host)["feature_version"]["outdated_hosts"])
               >= {lab.get_leader()} - {host}, 20)


def test_previous_cli_refuses_a_backup_of_this_release(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(1, vm_count=0))
    assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    with use_previous_release():
        result = lab.run_cli("cluster", "restore", lab.cluster.work_directory / "cluster.toml",
                             "--backup", tmp_path / "backup", "--output", tmp_path / "restored",
                             "--old-hosts-are-stopped")
    assert "format_version=3" in result.stderr and not (tmp_path / "restored").exists()


def test_upgraded_cli_waits_for_a_drain(start_lab, monkeypatch, previous):
    lab = start_lab(make_small_fleet(3, vm_count=3, lease_ms=None))
    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", CURRENT)
    result = lab.run_cli("host", "drain", "r1-h1", "--wait")
    assert result.returncode == 0, result.stderr
    assert lab.get_hosts()["r1-h1"]["vm_count"] == 0


def test_backup_is_restored(previous, direct_cluster, monkeypatch, tmp_path):
    direct_cluster.start_new_cluster(1)
    direct_cluster.get_json("vm", "add", "db", "--memory-mib", 1024, "--vcpus", 1)
    direct_cluster.get_json("cluster", "backup", tmp_path / "backup")
    direct_cluster.stop_hosts(1)

    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", CURRENT)
    with open_direct_cluster(tmp_path / "restored") as restored:
        restored.get_json("cluster", "restore", restored.write_description(1), "--backup",
                          tmp_path / "backup", "--output", restored.directory,
                          "--old-hosts-are-stopped")
        restored.start_hosts(1)
        restored.wait_for_hosts(1)
        assert restored.list_names("vm") == ["db"]
