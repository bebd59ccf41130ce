"""One host fails, and its VMs restart on the others."""

import time

from ..machine import Machine
from ..network import DATA_NETWORKS
from ..system import map_concurrently, wait_until
from ..testbed import Testbed
from .runner import define_scenario


@define_scenario("power-loss")
def _lose_power(testbed: Testbed) -> None:
    """a host loses its power"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.cut_power([host])


@define_scenario("power-cycle")
def _cycle_power(testbed: Testbed) -> None:
    """a host loses its power, returns, and takes a VM back"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.cut_power([host])
    testbed.restore_power([host])
    host.wait_for_script("echo booted")
    testbed.wait_for_hosts()
    testbed.migrate_vm("vm1", host)


@define_scenario("total-power-loss")
def _lose_all_power(testbed: Testbed) -> None:
    """every host loses its power, and boots again"""
    with testbed.expect_failover(*testbed.hosts):
        testbed.cut_power(testbed.hosts)
        time.sleep(testbed.options.stall_s)
        testbed.restore_power(testbed.hosts)
        map_concurrently(lambda host: host.wait_for_script("echo booted"), testbed.hosts)


@define_scenario("partition")
def _partition_host(testbed: Testbed) -> None:
    """a host loses its cluster links, and returns after the recovery"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.partition_hosts([host], testbed.link_networks)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("isolation")
def _isolate_host(testbed: Testbed) -> None:
    """a host loses every network, and returns with its unsent writes"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.record_unsent_nfs_writes(host)
        testbed.partition_hosts([host], DATA_NETWORKS)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("held-writes")
def _hold_writes(testbed: Testbed) -> None:
    """the network delivers a dead host's last writes after the recovery"""
    host = testbed.choose_host()
    with testbed.hold_frames([host], DATA_NETWORKS), testbed.expect_failover(host):
        time.sleep(2)
        testbed.cut_power([host])


@define_scenario("service-link-loss", link_count=2)
def _lose_service_link(testbed: Testbed) -> None:
    """a host loses the link that stands for the VMs' network, and keeps its other link"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.partition_hosts([host], ["cluster"])
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("watchdog-hang")
def _hang_watchdog(testbed: Testbed) -> None:
    """the watchdog program stops, so the device resets the host"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.resettable_hosts.add(host.name)
        with host.expect_reboot(), testbed.record_fault("pause", [host], target="watchdog"):
            host.run_script("systemctl kill --kill-whom=main --signal=STOP qfence-watchdog")
    testbed.wait_for_hosts()


def disable_self_fencing(testbed: Testbed, host: Machine) -> None:
    host.send_command("watchdog-set-action", {"action": "none"})
    with testbed.record_fault("pause", [host], target="watchdog", disables_self_fencing=True):
        host.run_script("""
            systemctl kill --kill-whom=main --signal=STOP qfence-watchdog qfenced
            for id in $(bpftool cgroup show /sys/fs/cgroup | awk '/egress/ { print $1 }'); do
              bpftool cgroup detach /sys/fs/cgroup egress id $id
            done""")


@define_scenario("nfs-lock-alone", storage="nfs")
def _rely_on_nfs_lock(testbed: Testbed) -> None:
    """an isolated host's guest keeps running, and the NFS server rejects it when it returns"""
    with testbed.expect_failover(host := testbed.choose_host()):
        disable_self_fencing(testbed, host)
        testbed.partition_hosts([host], DATA_NETWORKS)
    testbed.heal_hosts([host])
    # TCP's back-off delays the old guest's pending write.
    wait_until(lambda: "ioerror" in host.run_script("cat /run/libvirt/qemu/*.xml"),
               "the old guest has an I/O error", 300)


@define_scenario("storage-fence-alone")
def _rely_on_storage_fence(testbed: Testbed) -> None:
    """a cut-off host's guest keeps running, and only the storage fence stops its writes"""
    with testbed.expect_failover(host := testbed.choose_host()):
        disable_self_fencing(testbed, host)
        testbed.partition_hosts([host], ["cluster"])


@define_scenario("negative-control", has_datastores=False)
def _run_negative_control(testbed: Testbed) -> None:
    """the same without a storage fence; it must fail"""
    _rely_on_storage_fence(testbed)
