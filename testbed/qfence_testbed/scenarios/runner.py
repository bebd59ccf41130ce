"""Defines and runs scenarios."""

import dataclasses
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from qfence_lab.errors import LabError

from .. import guests
from ..checker import Run, check_run, write_summary
from ..evidence import write_evidence
from ..launch_control import compare_launches, list_late_restarts
from ..machine import Machine
from ..options import Options
from ..system import CommandError, log_progress, map_concurrently
from ..testbed import Testbed

Function = Callable[[Testbed], None]
# How long a run continues after its scenario, for a late writer or restart to show.
_OBSERVATION_S = 8


@dataclass
class Scenario:
    function: Function
    run_type: type[Run]
    fixed_options: dict[str, Any]

    def adjust_options(self, options: Options) -> Options:
        return dataclasses.replace(options, **self.fixed_options)


SCENARIOS: dict[str, Scenario] = {}


def define_scenario(name: str, run_type: type[Run] = Run,
                    **fixed_options: Any) -> Callable[[Function], Function]:
    """The function's docstring is the scenario's line in --help."""
    def register_function(function: Function) -> Function:
        SCENARIOS[name] = Scenario(function, run_type, fixed_options)
        return function
    return register_function


def _save_diagnostics(testbed: Testbed) -> None:
    """The registers tell a hang of the emulator from one of a program. The rest tells a paused
    guest from one that has halted or waits for I/O, which the event log does not."""
    def save_host_state(host: Machine) -> None:
        (testbed.work_directory / f"{host.name}-registers.log").write_text(host.read_registers())
        with suppress(CommandError):
            (testbed.work_directory / f"{host.name}-guests.log").write_text(host.run_script("""
                set +e -x; exec 2>&1
                timeout 3 ls -l /srv/vms
                for name in $(timeout 5 virsh list --name); do
                  timeout 8 virsh "domstate --reason $name; domblkerror $name; domblkstat $name
                    qemu-monitor-command --hmp $name info registers"
                done; true""", timeout_s=30))

    map_concurrently(save_host_state, testbed.hosts)
    with suppress(CommandError):
        (testbed.work_directory / "vms.json").write_text(
            testbed.run_qfence("--json", "--timeout-s", 5, "vm", "list"))


def run_scenarios(testbed: Testbed, names: list[str]) -> bool:
    """Returns whether every check passed."""
    hosts = testbed.query_qfence("host", "list")["hosts"]
    lease_ms = testbed.get_lease_ms()
    start_ns = time.monotonic_ns()
    try:
        for name in names:
            log_progress(f"scenario {name}")
            SCENARIOS[name].function(testbed)
            testbed.wait_for_vms()
    except LabError as error:
        testbed.record_failure(str(error))
        _save_diagnostics(testbed)
    time.sleep(_OBSERVATION_S)
    write_evidence(testbed.output_directory, {
        "lease_ms": lease_ms, "start_ns": start_ns, "end_ns": time.monotonic_ns(), "witness": False,
        "hosts": [{key: host[key] for key in ("name", "rack", "memory_mib", "vcpus")}
                  for host in hosts],
        "vms": [{"name": name, "memory_mib": guests.MEMORY_MIB[testbed.options.guest], "vcpus": 1,
                 "priority": 500, "boot_ms": testbed.boot_ms, "write_interval_ms": 275}
                for name in testbed.vm_names],
        "options": dataclasses.asdict(testbed.options), "scenario_failures": testbed.failures,
        "restartable_instances": testbed.restartable_instances,
        "has_block_jobs": testbed.has_block_jobs,
        "nfs_reset_hosts": testbed.nfs_reset_hosts,
        "resettable_hosts": sorted(testbed.resettable_hosts)})
    summary = check_run(testbed.output_directory, SCENARIOS[names[0]].run_type)
    for row in summary["interruptions"]:
        log_progress(" ".join(f"{key}={value}" for key, value in row.items()))
    for name, violations in summary["violations"].items():
        log_progress(f"{name}: " + ("VIOLATED: " + "; ".join(violations) if violations else "held"))
    log_progress(f"the evidence is in {testbed.output_directory}; the five-minute load average is "
                 f"{os.getloadavg()[1]:.0f} on {os.cpu_count()} cores")
    if testbed.options.has_control_launch or (testbed.options.guest == "boot-sector"
                                              and list_late_restarts(summary)):
        write_summary(testbed.output_directory,
                      summary | {"control_launch_s": compare_launches(testbed)})
    return bool(summary["passed"])
