"""The short lease, with failover_delay_ms=10000 unless another delay is set."""

import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from qfence_lab.json_lines import parse_rows
from qfence_lab.schema import Table

from ..machine import Machine
from ..network import DATA_NETWORKS
from ..system import wait_until
from ..testbed import Testbed
from .runner import define_scenario

# A wrong revocation or stop would follow a stall within this time.
_OBSERVATION_S = 10


def wait_for_short_leases(testbed: Testbed) -> None:
    if not testbed.query_qfence("cluster", "settings")["settings"].get("failover_delay_ms"):
        testbed.run_qfence("cluster", "set", "failover_delay_ms=10000")
    wait_until(lambda: all(host["failover"]["lease"] == "short"
                           for host in testbed.query_qfence("host", "list")["hosts"]),
               "every host is on the short lease", 120)


@contextmanager
def _collect_events(testbed: Testbed) -> Iterator[list[Table]]:
    """After the `with` block, the list has the daemons' and the watchdogs' rows of that time."""
    events: list[Table] = []
    begin_ns = time.monotonic_ns()
    yield events
    rows = [row for path in testbed.work_directory.glob("*-events.jsonl")
            for row in parse_rows(path.read_bytes())]
    # A new leader logs earlier changes again.
    last_revision = max(row.get("revision", 0) for row in rows if row["time_ns"] <= begin_ns)
    events += [row for row in rows
               if row["time_ns"] > begin_ns and row.get("revision", math.inf) > last_revision]


def _list_hosts(events: list[Table], event: str) -> list[str]:
    return sorted({row["host"] for row in events if row.get("event") == event})


def _stall_hosts(testbed: Testbed, hosts: Sequence[Machine], networks: Sequence[str],
                 duration_s: float) -> list[Table]:
    """Returns the events from the stall's beginning until the cluster has settled."""
    wait_for_short_leases(testbed)
    with _collect_events(testbed) as events:
        testbed.black_out_hosts(hosts, networks)
        time.sleep(duration_s)
        testbed.heal_hosts(hosts)
        testbed.wait_for_writes()
        testbed.wait_for_hosts()
        time.sleep(_OBSERVATION_S)
    if names := _list_hosts(events, "revoked"):
        testbed.record_failure(f"a stall of duration_s={duration_s} revoked {', '.join(names)}")
    return events


@contextmanager
def expect_early_failover(testbed: Testbed) -> Iterator[Machine]:
    wait_for_short_leases(testbed)
    with _collect_events(testbed) as events, testbed.expect_failover(host := testbed.choose_host()):
        yield host
    if host.name not in _list_hosts(events, "short_lease_expired"):
        testbed.record_failure(f"the VMs of {host.name} waited for the long lease")


@define_scenario("early-power-loss")
def _lose_power(testbed: Testbed) -> None:
    """a host loses its power, and its VMs start after the short lease"""
    with expect_early_failover(testbed) as host:
        testbed.cut_power([host])


@define_scenario("early-isolation")
def _isolate_host(testbed: Testbed) -> None:
    """the same for a host that loses every network, and returns with its unsent writes"""
    with expect_early_failover(testbed) as host:
        testbed.record_unsent_nfs_writes(host)
        testbed.partition_hosts([host], DATA_NETWORKS)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("minority-silences")
def _silence_minority(testbed: Testbed) -> None:
    """one host on the short lease loses every network for 6 s, and then for 9 s"""
    for duration_s in (6, 9):
        _stall_hosts(testbed, [testbed.choose_host()], DATA_NETWORKS, duration_s)


@define_scenario("longest-silence")
def _silence_host_for_delay(testbed: Testbed) -> None:
    """one host on the short lease loses every network for the whole failover delay of 10 s"""
    _stall_hosts(testbed, [testbed.choose_host()], DATA_NETWORKS, 10)


@define_scenario("total-silence")
def _silence_all_hosts(testbed: Testbed) -> None:
    """all hosts on the short lease lose every network for --stall-s"""
    _stall_hosts(testbed, testbed.hosts, DATA_NETWORKS, testbed.options.stall_s)


@define_scenario("slot-wins")
def _stall_cluster_links(testbed: Testbed) -> None:
    """one host, and then all, lose only the cluster links for 30 s; no guest may pause"""
    for hosts in ([testbed.choose_host()], testbed.hosts):
        events = _stall_hosts(testbed, hosts, testbed.link_networks, 30)
        if names := {host.name for host in hosts} - set(_list_hosts(events, "slot_won")):
            testbed.record_failure(f"{', '.join(sorted(names))} won no slot")
        if frozen_names := _list_hosts(events, "lease_lost"):
            testbed.record_failure(f"{', '.join(frozen_names)} paused the guests")
