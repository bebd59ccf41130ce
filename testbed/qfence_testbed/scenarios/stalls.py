"""A network fails for every host at once, for --stall-s. No VM may restart."""

import random
import time
from collections.abc import Sequence

from ..machine import Machine
from ..network import DATA_NETWORKS, STORAGE_NETWORKS
from ..storage import SERVER
from ..system import wait_until
from ..testbed import Testbed
from .runner import define_scenario


def _stall_networks(testbed: Testbed, networks: Sequence[str], last_host_delay_s: int = 0) -> None:
    testbed.black_out_hosts(testbed.hosts, networks)
    time.sleep(testbed.options.stall_s)
    if last_host_delay_s:
        testbed.heal_hosts(testbed.hosts[:-1])
        time.sleep(last_host_delay_s)
    testbed.heal_hosts(testbed.hosts[-1:] if last_host_delay_s else testbed.hosts)
    _wait_for_cluster(testbed)


def _wait_for_cluster(testbed: Testbed) -> None:
    testbed.wait_for_writes()
    testbed.wait_for_hosts()
    time.sleep(30)  # A wrong revocation or stop would follow the stall.


@define_scenario("cluster-stall")
def _stall_cluster_network(testbed: Testbed) -> None:
    """the cluster links stall"""
    _stall_networks(testbed, testbed.link_networks)


@define_scenario("full-stall")
def _stall_all_networks(testbed: Testbed) -> None:
    """the cluster and storage networks stall"""
    _stall_networks(testbed, DATA_NETWORKS)


@define_scenario("uneven-stall")
def _stall_unevenly(testbed: Testbed) -> None:
    """the same, and one host returns 20 s after the others"""
    _stall_networks(testbed, DATA_NETWORKS, last_host_delay_s=20)


@define_scenario("held-stall")
def _hold_all_frames(testbed: Testbed) -> None:
    """every network holds its frames, and then delivers them"""
    with testbed.hold_frames(testbed.hosts, DATA_NETWORKS):
        time.sleep(testbed.options.stall_s)
    _wait_for_cluster(testbed)


@define_scenario("storage-stall")
def _stall_storage(testbed: Testbed) -> None:
    """the storage networks stall, and one host returns 10 s after the others"""
    _stall_networks(testbed, STORAGE_NETWORKS, last_host_delay_s=10)


@define_scenario("starved-stall")
def _stall_without_supervisors(testbed: Testbed) -> None:
    """every network stalls while the guests' supervisors get no CPU"""
    for name in {vm["host"] for vm in testbed.get_vms().values()}:
        testbed.get_host(name).run_script("kill -STOP $(pidof qfence-libvirt)")
    _stall_networks(testbed, DATA_NETWORKS)  # The thaw sends SIGCONT.


@define_scenario("overloaded-stall")
def _stall_under_overload(testbed: Testbed) -> None:
    """every network stalls while one host has 200 busy processes beside its supervisors"""
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    host.run_script("""
        touch /run/overload
        for _ in {1..200}; do
          (kill -STOP $BASHPID; while [ -e /run/overload ]; do :; done) &>/dev/null &
          echo $! >/sys/fs/cgroup/system.slice/qfence-watchdog.service/cgroup.procs
        done
        sleep 1; kill -CONT $(jobs -p)""")
    testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
    time.sleep(testbed.options.stall_s)
    host.run_script("rm /run/overload")
    testbed.heal_hosts(testbed.hosts)
    _wait_for_cluster(testbed)


@define_scenario("daemon-crash-stall")
def _kill_daemon_during_stall(testbed: Testbed) -> None:
    """every network stalls, and a daemon dies while its helpers wait for the storage"""
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
    time.sleep(testbed.options.stall_s / 2)
    host.run_script("kill -KILL $(systemctl show --property MainPID --value qfenced)")
    time.sleep(testbed.options.stall_s / 2)
    host.run_script("systemctl is-active qfenced")
    testbed.heal_hosts(testbed.hosts)
    _wait_for_cluster(testbed)


@define_scenario("stop-stall")
def _stall_during_stop(testbed: Testbed) -> None:
    """every network stalls while a killed QEMU waits for its last write"""
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    testbed.restartable_instances.append(testbed.get_last_records()["vm1"].instance)
    testbed.black_out_hosts([host], STORAGE_NETWORKS)
    time.sleep(1)
    with testbed.record_fault("request", [host], op="disable", vm="vm1"):
        testbed.run_qfence("vm", "disable", "--force", "vm1")
    time.sleep(1)
    testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
    time.sleep(testbed.options.stall_s)
    testbed.heal_hosts(testbed.hosts)
    wait_until(lambda: testbed.get_vms()["vm1"]["state"] == "stopped", "vm1 is stopped")
    testbed.run_qfence("vm", "enable", "vm1")
    _wait_for_cluster(testbed)


@define_scenario("repeated-stalls")
def _stall_repeatedly(testbed: Testbed) -> None:
    """four stalls of 0.4 to 1.2 leases; the last begins 2 s after the one before"""
    lease_s = testbed.get_lease_ms() / 1000
    for lease_fraction, interval_s in ((0.4, 12), (0.6, 12), (1.2, 2), (1.2, 0)):
        testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
        time.sleep(lease_fraction * lease_s)
        testbed.heal_hosts(testbed.hosts)
        time.sleep(interval_s)
    _wait_for_cluster(testbed)


@define_scenario("even-split", host_count=4, vm_count=4)
def _split_evenly(testbed: Testbed) -> None:
    """two of four hosts reach only each other"""
    testbed.partition_hosts(testbed.hosts[:2], DATA_NETWORKS)
    time.sleep(testbed.options.stall_s)
    testbed.heal_hosts(testbed.hosts[:2])
    _wait_for_cluster(testbed)


@define_scenario("lost-minority")
def _lose_minority(testbed: Testbed) -> None:
    """after a stall of every network, one host returns only once its VMs run elsewhere"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.record_unsent_nfs_writes(host)
        testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
        time.sleep(testbed.options.stall_s)
        testbed.heal_hosts([other for other in testbed.hosts if other != host])
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("revocation-race")
def _race_with_revocation(testbed: Testbed) -> None:
    """one host returns from a stall of the cluster links as the 25 s grace period ends"""
    generator = random.Random(testbed.options.seed)
    host = testbed.choose_host()
    testbed.allow_restarts([host])
    if "storage" in testbed.link_networks:
        testbed.record_unsent_nfs_writes(host)
    testbed.black_out_hosts(testbed.hosts, testbed.link_networks)
    time.sleep(testbed.options.stall_s)
    testbed.heal_hosts([other for other in testbed.hosts if other != host])
    time.sleep(generator.uniform(24.9, 25.9))
    testbed.heal_hosts([host])
    _wait_for_cluster(testbed)


@define_scenario("launch-stall")
def _stall_during_launch(testbed: Testbed) -> None:
    """every network stalls while libvirt creates a domain"""
    with testbed.expect_failover(host := testbed.get_host(testbed.get_vms()["vm1"]["host"])):
        names = [name for name, vm in testbed.get_vms().items() if vm["host"] == host.name]
        with testbed.record_fault("kill_vm", [host], vms=names):
            host.run_script(f"""
                pid_path=/run/libvirt/qemu/vm1.pid; old_pid=$(cat $pid_path)
                for name in {" ".join(names)}; do kill -9 $(cat /run/libvirt/qemu/$name.pid); done
                until grep -qsvx $old_pid $pid_path; do sleep 0.1; done""")
        _stall_networks(testbed, DATA_NETWORKS)


def _begin_migration(testbed: Testbed) -> Machine:
    """Returns the source."""
    source = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    target = next(host for host in testbed.hosts if host != source)
    with testbed.record_fault("request", [target], op="migrate", vm="vm1"):
        testbed.run_qfence("vm", "migrate", "vm1", target.name)
    target.run_script("until [ -e /run/libvirt/qemu/vm1.pid ]; do sleep 0.1; done")
    return source


@define_scenario("migration-stall")
def _stall_during_migration(testbed: Testbed) -> None:
    """the cluster links stall during a migration"""
    _begin_migration(testbed)
    _stall_networks(testbed, testbed.link_networks)


@define_scenario("migration-partition")
def _partition_migration_source(testbed: Testbed) -> None:
    """the source of a migration loses its cluster links"""
    with testbed.expect_failover(source := _begin_migration(testbed)):
        testbed.partition_hosts([source], testbed.link_networks)
    testbed.heal_hosts([source])
    testbed.wait_for_hosts()


@define_scenario("nfs-lock-expiry", storage="nfs")
def _expire_nfs_locks(testbed: Testbed) -> None:
    """the NFS server expires its clients during a stall, so each VM must restart"""
    with testbed.expect_failover(*testbed.hosts):
        testbed.black_out_hosts(testbed.hosts, DATA_NETWORKS)
        time.sleep(testbed.options.stall_s)
        SERVER.run_script("for path in /proc/fs/nfsd/clients/*/ctl; do echo expire >$path; done")
        testbed.heal_hosts(testbed.hosts)
