"""A network fails for every host at once, for --stall-s. No VM may restart."""

import time
from collections.abc import Sequence

from ..network import DATA_NETWORKS, STORAGE_NETWORKS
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
