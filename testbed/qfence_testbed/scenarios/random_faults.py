"""Faults that --seed chooses."""

import random
import time

from ..network import DATA_NETWORKS, STORAGE_NETWORKS
from ..testbed import Testbed
from .runner import define_scenario

_FAULT_COUNT = 5
# They end before a pause, during one, around the revocation, and after the recovery.
_DURATION_RANGES_S = ((5, 25), (25, 38), (38, 50), (50, 90))


@define_scenario("random")
def _inject_random_faults(testbed: Testbed) -> None:
    """five power losses, partitions, stalls or daemon crashes, each of a random length"""
    generator = random.Random(testbed.options.seed)
    for _ in range(_FAULT_COUNT):
        kind = generator.choice(("power", "partition", "partition", "stall", "stall", "daemon"))
        host = generator.choice(testbed.hosts)
        networks = generator.choice((testbed.link_networks, STORAGE_NETWORKS, DATA_NETWORKS))
        duration_s = generator.uniform(*generator.choice(_DURATION_RANGES_S))
        if kind == "power":
            with testbed.expect_failover(host):
                testbed.cut_power([host])
                time.sleep(duration_s)
                testbed.restore_power([host])
        elif kind == "partition":
            testbed.allow_restarts([host])
            if "storage" in networks:
                testbed.resettable_hosts.add(host.name)
            testbed.partition_hosts([host], networks)
            time.sleep(duration_s)
            testbed.heal_hosts([host])
        elif kind == "stall":
            testbed.black_out_hosts(testbed.hosts, networks)
            time.sleep(duration_s)
            testbed.heal_hosts(testbed.hosts)
        else:
            with testbed.record_fault("crash", [host], target="daemon"):
                host.run_script("systemctl kill --kill-whom=main --signal=KILL qfenced")
        testbed.wait_for_daemon(host)
        testbed.wait_for_hosts()
        testbed.wait_for_vms()
