"""One host's storage, or one path, fails."""

import time

from qfence_lab.errors import LabError

from ..network import STORAGE_NETWORKS
from ..storage import SERVER, CephStorage
from ..system import log_progress, run_command, wait_until
from ..testbed import Testbed
from .runner import SCENARIOS, define_scenario


@define_scenario("storage-loss")
def _lose_storage(testbed: Testbed) -> None:
    """a host loses its storage, and regains it after the recovery"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.record_unsent_nfs_writes(host)
        testbed.partition_hosts([host], STORAGE_NETWORKS)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("path-failover", storage="iscsi", link_count=2)
def _fail_paths_in_turn(testbed: Testbed) -> None:
    """a host loses each iSCSI path in turn, and its second link with the first; no VM restarts"""
    host = testbed.choose_host()
    for network in STORAGE_NETWORKS:
        testbed.partition_hosts([host], [network])
        time.sleep(60)
        testbed.wait_for_writes(timeout_s=5)
        testbed.heal_hosts([host])
        wait_until(lambda: "failed" not in host.run_script("multipath -l"), "each path is active")


@define_scenario("boot-without-storage", storage="nfs")
def _boot_without_storage(testbed: Testbed) -> None:
    """a host boots while its NFS server is unreachable, and must vote"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.cut_power([host])
        testbed.partition_hosts([host], STORAGE_NETWORKS)
        testbed.restore_power([host])
        host.wait_for_script("systemctl is-active qfenced")
        wait_until(lambda: testbed.query_qfence("status")["quorum"]["reached"] == len(
            testbed.hosts), f"{host.name} votes")
        if "remote-fs.target" not in host.run_script("systemctl list-jobs"):
            raise LabError(f"{host.name} voted only after its mount had timed out")


@define_scenario("nfs-delegation", storage="nfs")
def _recover_beside_blocked_open(testbed: Testbed) -> None:
    """a dead host's delegation blocks a program's open on each survivor, but no launch"""
    host = testbed.choose_host()
    SERVER.run_script("echo data >/srv/vms/template")
    host.run_script("cat /srv/vms/template")
    SERVER.run_script("grep 'deleg.*template' /proc/fs/nfsd/clients/*/states")
    with testbed.expect_failover(host):
        testbed.cut_power([host])
        for survivor in (other for other in testbed.hosts if other != host):
            survivor.run_script("systemd-run dd of=/srv/vms/template count=0 conv=nocreat,notrunc")
    _check_launch_timeouts(testbed)


def _check_launch_timeouts(testbed: Testbed) -> None:
    if "timed out" in (events := testbed.run_qfence("events")):
        raise LabError(f"a launch timed out:\n{events}")


@define_scenario("nfs-lost-recall", storage="nfs")
def _recover_with_dead_callback_channel(testbed: Testbed) -> None:
    """a partition follows a stall, after which the NFS server cannot recall a delegation"""
    if delegations := SERVER.run_script("grep deleg /proc/fs/nfsd/clients/*/states || true"):
        raise LabError(f"the first launches left delegations:\n{delegations}")
    for name in ("full-stall", "partition"):
        SCENARIOS[name].function(testbed)
    _check_launch_timeouts(testbed)


@define_scenario("nfs-lock-release", storage="nfs")
def _measure_lock_release(testbed: Testbed) -> None:
    """power-loss, which also prints when the NFS server's lease on the host's locks ended"""
    host = testbed.choose_host()
    path = SERVER.run_script(
        f"grep -l '^name:.* {host.name}\"' /proc/fs/nfsd/clients/*/info").strip()
    with testbed.expect_failover(host):
        begin_s = time.monotonic()
        testbed.cut_power([host])
        SERVER.run_script(f"while grep -qs 'status: confirmed' {path}; do sleep 0.05; done")
        log_progress(f"lock_released_s={time.monotonic() - begin_s:.1f}")


@define_scenario("hung-writes", storage="nfs")
def _hang_writes(testbed: Testbed) -> None:
    """the NFS server answers reads but no write for 45 s, which each VM's report must show"""
    with testbed.record_fault("hold", testbed.hosts, networks=[], datastore="vms"):
        SERVER.run_script("fsfreeze --freeze /srv/vms")
    time.sleep(45)
    for name, vm in testbed.get_vms().items():
        if vm["state"] == "running" and not any(map(vm.get, ("guest_state", "problem"))):
            testbed.record_failure(f"{name} is reported as plainly running after 45 s of hung I/O")
    with testbed.record_fault("heal", testbed.hosts):
        SERVER.run_script("fsfreeze --unfreeze /srv/vms")


@define_scenario("blocklisted-guest", storage="ceph")
def _blocklist_running_guest(testbed: Testbed) -> None:
    """a snapshot breaks a guest's lock during a tolerated storage outage, so it must restart"""
    # The snapshot waits up to 30 s for the guest's watch to expire.
    testbed.run_qfence("datastore", "set", "vms", "--failure-timeout-ms", 90000)
    with testbed.expect_failover(host := testbed.get_host(testbed.get_vms()["vm1"]["host"])):
        testbed.black_out_hosts([host], STORAGE_NETWORKS)
        run_command("rbd", "--conf", CephStorage.CONFIG_PATH, "snap", "create", "vms/vm1@backup")
        testbed.heal_hosts([host])
