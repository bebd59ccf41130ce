"""Clusters and files of the previous release, whose programs are in QFENCE_PREVIOUS_BIN_DIRECTORY.

Without that variable, the upgrade is a rolling restart of this build.
"""

import itertools
import os
import signal
import time

import pytest

from direct_cluster import open_direct_cluster
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

MAX_ELECTION_COUNT = 60
MAX_COMPACTION_ENTRY_COUNT = 10_000
CURRENT = os.environ["QFENCE_BIN_DIRECTORY"]
PREVIOUS = os.environ.get("QFENCE_PREVIOUS_BIN_DIRECTORY", CURRENT)
requires_previous_release = pytest.mark.skipif(
    PREVIOUS == CURRENT, reason="QFENCE_PREVIOUS_BIN_DIRECTORY is not set")


class MixedCluster:
    """32 hosts, enough for rack relays, with request load on the VMs busy-N only."""

    def __init__(self, start_lab, monkeypatch, renewal_mode, further_vm_groups=()):
        self.monkeypatch = monkeypatch
        monkeypatch.setenv("QFENCE_BIN_DIRECTORY", PREVIOUS)
        document = make_small_fleet(4, 8, vm_count=64, renewal_mode=renewal_mode)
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
                                CURRENT if host in self.upgraded_hosts else PREVIOUS)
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
def test_rolling_upgrade_fences_only_crashed_hosts(start_lab, monkeypatch, renewal_mode):
    cluster = MixedCluster(start_lab, monkeypatch, renewal_mode)
    cluster.upgrade_hosts(cluster.list_live_hosts()[1::2])  # Includes each rack's first relay.
    for is_upgraded in (False, True, False):
        cluster.elect_leader(is_upgraded)
        cluster.crash_follower_and_recover()
    cluster.upgrade_hosts([host for host in cluster.list_live_hosts()
                           if host not in cluster.upgraded_hosts])

    evidence = cluster.lab.stop()
    assert evidence.get_fenced_hosts() == cluster.crashed_hosts
    assert cluster.recovered_vms == {
        name for name in evidence.get_interrupted_vms() if name.startswith("vm")}


@requires_previous_release
def test_each_version_installs_the_snapshot_of_each_version(start_lab, monkeypatch):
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
        leader_vms, follower_vms = (
            {name: vm for name, vm in lab.get_vms(via).items() if not name.startswith("busy")}
            for via in ("leader", follower))
        assert follower_vms == leader_vms
    assert not lab.stop().get_fenced_hosts()


@requires_previous_release
def test_downgraded_follower_behind_an_upgraded_relay_reaches_the_leader(start_lab, monkeypatch):
    cluster = MixedCluster(start_lab, monkeypatch, "all_to_all")
    lab = cluster.lab
    cluster.upgrade_hosts(cluster.list_live_hosts())
    for host in set(cluster.list_live_hosts()[::2]) - {lab.get_leader()}:
        cluster.stop_daemon(host)
        cluster.upgraded_hosts.remove(host)
        cluster.start_daemon(host)
    time.sleep(25)  # A host whose reports do not reach the leader is revoked after 15 s.
    assert not lab.stop().get_fenced_hosts()


@requires_previous_release
def test_files_of_a_cluster_that_lost_power_open_whole(start_lab, monkeypatch):
    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", PREVIOUS)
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


@requires_previous_release
def test_backup_is_restored(direct_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", PREVIOUS)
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
