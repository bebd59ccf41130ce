"""The scenarios. Each injects faults, and waits until the cluster should have dealt with them."""

import dataclasses
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from qfence_lab.errors import LabError

from . import guests
from .checker import check_run
from .deployment import wait_for_hosts
from .evidence import write_evidence
from .machine import Machine
from .network import STORAGE_NETWORKS
from .system import log_progress
from .testbed import Options, Testbed

Function = Callable[[Testbed], None]
# How long a run continues after its scenario, for a late writer or restart to show.
_OBSERVATION_S = 8


@dataclass
class Scenario:
    function: Function
    fixed_options: dict[str, Any]

    def adjust_options(self, options: Options) -> Options:
        return dataclasses.replace(options, **self.fixed_options)


SCENARIOS: dict[str, Scenario] = {}


def define_scenario(name: str, **fixed_options: Any) -> Callable[[Function], Function]:
    def register_function(function: Function) -> Function:
        SCENARIOS[name] = Scenario(function, fixed_options)
        return function
    return register_function


def run_scenario(testbed: Testbed, scenario: Scenario) -> bool:
    """Returns whether every check passed."""
    hosts = testbed.query_qfence("host", "list")["hosts"]
    lease_ms = testbed.get_lease_ms()
    start_ns, failures = time.monotonic_ns(), []
    try:
        scenario.function(testbed)
    except LabError as error:
        failures.append(str(error))
    time.sleep(_OBSERVATION_S)
    write_evidence(testbed.output_directory, {
        "lease_ms": lease_ms, "start_ns": start_ns, "end_ns": time.monotonic_ns(), "witness": False,
        "hosts": [{key: host[key] for key in ("name", "rack", "memory_mib", "vcpus")}
                  for host in hosts],
        "vms": [{"name": name, "memory_mib": guests.MEMORY_MIB, "vcpus": 1, "priority": 500,
                 "boot_ms": 0, "write_interval_ms": 275} for name in testbed.vm_names],
        "options": dataclasses.asdict(testbed.options), "scenario_failures": failures,
        "failed_hosts": sorted(testbed.failed_hosts),
        "resettable_hosts": sorted(testbed.resettable_hosts)})
    summary = check_run(testbed.output_directory)
    for row in summary["interruptions"]:
        log_progress(" ".join(f"{key}={value}" for key, value in row.items()))
    for name, violations in summary["violations"].items():
        log_progress(f"{name}: " + ("VIOLATED: " + "; ".join(violations) if violations else "held"))
    log_progress(f"the evidence is in {testbed.output_directory}")
    return bool(summary["passed"])


@define_scenario("power-loss")
def _lose_power(testbed: Testbed) -> None:
    """the leader loses its power"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.cut_power([host])


@define_scenario("partition")
def _partition_leader(testbed: Testbed) -> None:
    """the leader loses its cluster links, keeps its storage, and returns"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.partition_hosts([host], testbed.link_networks)
    testbed.heal_hosts([host])
    wait_for_hosts(testbed)


@define_scenario("isolation")
def _isolate_leader(testbed: Testbed) -> None:
    """the leader loses every network, and returns with its unsent writes"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.partition_hosts([host], ["cluster", *STORAGE_NETWORKS])
    testbed.heal_hosts([host])
    wait_for_hosts(testbed)


@define_scenario("watchdog-hang")
def _hang_watchdog(testbed: Testbed) -> None:
    """the watchdog program stops, so the device resets the host"""
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.resettable_hosts.add(host.name)
        with testbed.record_fault("pause", [host], target="watchdog"):
            host.run_script("systemctl kill --kill-whom=main --signal=STOP qfence-watchdog")
    wait_for_hosts(testbed)


@define_scenario("negative-control")
def _run_negative_control(testbed: Testbed) -> None:
    """a partition with self-fencing sabotaged; it must fail"""
    with testbed.expect_failover(host := testbed.choose_host()):
        _sabotage_self_fencing(testbed, host)
        testbed.partition_hosts([host], testbed.link_networks)


def _sabotage_self_fencing(testbed: Testbed, host: Machine) -> None:
    host.send_command("watchdog-set-action", {"action": "none"})
    with testbed.record_fault("pause", [host], target="watchdog"):
        host.run_script("systemctl kill --kill-whom=main --signal=STOP qfence-watchdog qfenced")
