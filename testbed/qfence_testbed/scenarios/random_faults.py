"""Rounds of overlapping faults and operations that --seed chooses, under operator load."""

import json
import random
import re
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..campaign.checker import CampaignRun
from ..campaign.faults import FAULT_WEIGHTS, HOST_FAULT_WEIGHTS, FaultInjector, Step
from ..campaign.load import OVERSIZED_VM_NAMES, OperatorLoad
from ..campaign.operations import Operator
from ..deployment import add_datastores, install_cli
from ..network import STORAGE_NETWORKS
from ..system import CommandError, log_progress, map_concurrently, wait_until
from ..testbed import Testbed
from .runner import define_scenario

_FAULTS_PER_ROUND = 4
_OPERATIONS_PER_ROUND = 3
_START_WINDOW_S = 45  # Each step of a round starts within this time.
_FIXED_OPTIONS = {"host_count": 5, "vm_count": 5, "has_spare_disk": True}


@define_scenario("random", CampaignRun, **_FIXED_OPTIONS)
def _inject_random_faults(testbed: Testbed) -> None:
    """--rounds of four overlapping faults, with snapshots, hot-plugs and migrations"""
    with _Campaign(testbed).record_clients() as campaign:
        for _ in range(testbed.options.round_count):
            campaign.run_round(FAULT_WEIGHTS, _FAULTS_PER_ROUND)


@define_scenario("random-upgrade", CampaignRun, **_FIXED_OPTIONS,
                 starts_with_previous_package=True, has_datastores=False)
def _upgrade_during_faults(testbed: Testbed) -> None:
    """the same with two faults a round, during a rolling upgrade from --previous-package"""
    with _Campaign(testbed).record_clients() as campaign:
        for names in (["h1"], ["h2", "h3"], ["h4", "h5"]):
            campaign.run_round(HOST_FAULT_WEIGHTS, 2, names, ["migrate", "relocate"])
        install_cli(Path(testbed.options.package))
        add_datastores(testbed)
        for _ in range(testbed.options.round_count - 3):
            campaign.run_round(HOST_FAULT_WEIGHTS, 2, [], ["migrate", "relocate"])


@define_scenario("random-reads-after-stall", CampaignRun)
def _read_after_stall(testbed: Testbed) -> None:
    """the operator's load alone, while the cluster links return from a stall before the storage"""
    injector = FaultInjector(testbed)
    with _Campaign(testbed).record_clients():
        map_concurrently(lambda cut: injector.black_out_hosts(testbed.hosts, *cut), [
            (testbed.link_networks, testbed.options.stall_s),
            (STORAGE_NETWORKS, testbed.options.stall_s + 30)])
        testbed.wait_for_vms()


class _Campaign:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._generator = random.Random(testbed.options.seed)
        self._injector = FaultInjector(testbed)
        self._load = OperatorLoad(testbed)
        self._operator = Operator(testbed, self._load)

    @contextmanager
    def record_clients(self) -> Iterator["_Campaign"]:
        """Sends the load during the `with` block, and then saves the cluster's reports."""
        testbed = self._testbed
        path = testbed.work_directory / "oversized.toml"
        path.write_text("".join(f"""[[vms]]
            name = "{name}"
            memory_mib = 1048576
            vcpus = 1
            libvirt_xml = '''<domain type='qemu'><memory unit='MiB'>32</memory>
                             <os><type>hvm</type></os></domain>'''
            """ for name in OVERSIZED_VM_NAMES))
        testbed.run_qfence("vm", "apply", path)
        with self._load.run_in_background():
            yield self
        final = {"time_ns": time.monotonic_ns()} | testbed.query_qfence("vm", "list")
        final["incidents"] = [testbed.query_qfence("incident", "show", incident["id"])
                              for incident in testbed.query_qfence("incident", "list")["incidents"]]
        (testbed.output_directory / "final.json").write_text(json.dumps(final))

    def run_round(self, weights: dict[str, int], fault_count: int,
                  upgraded_hosts: Sequence[str] = (), operations: Sequence[str] = ()) -> None:
        """Returns once the faults have ended and every VM writes. `operations` defaults to all."""
        testbed, generator = self._testbed, self._generator
        candidates = [host for host in testbed.hosts if host.name not in upgraded_hosts]
        steps = [self._injector.draw_fault(generator, weights, host)
                 for host in generator.sample(candidates, fault_count)]
        steps += [self._operator.draw_operation(generator, operations)
                  for _ in range(_OPERATIONS_PER_ROUND)]
        steps.append(partial(self._injector.upgrade_hosts, upgraded_hosts))
        map_concurrently(_run_delayed,
                         [(generator.uniform(0, _START_WINDOW_S), step) for step in steps])
        for host in testbed.hosts:
            testbed.wait_for_daemon(host)
        self._operator.reattach_fenced_hosts()
        testbed.wait_for_hosts()
        wait_until(self._repair_vms, "every VM is running")
        testbed.wait_for_vms()
        wait_until(self._compare_domains, "the hosts run exactly the reported VMs", 200)
        log_progress("the round has ended")

    def _repair_vms(self) -> bool:
        """Returns whether every VM is running."""
        vms = self._testbed.get_vms()
        return all(vms[name]["state"] == "running" for name in self._testbed.vm_names)

    def _compare_domains(self) -> bool:
        """Returns True, or raises a CommandError that names the difference."""
        outputs = map_concurrently(lambda host: host.run_script(
            "pgrep -af '^/usr/bin/qemu-system' || true", timeout_s=30), self._testbed.hosts)
        actual = sorted((name, host.name) for host, output in zip(self._testbed.hosts, outputs)
                        for name in re.findall(r"-name guest=(\w+)", output))
        reported = sorted((name, vm["host"]) for name, vm in self._testbed.get_vms().items()
                          if vm["state"] == "running")
        if actual != reported or len(actual) < len(self._testbed.vm_names):
            raise CommandError(f"QEMU processes: {actual}; reported as running: {reported}")
        return True


def _run_delayed(delayed_step: tuple[float, Step]) -> None:
    delay_s, step = delayed_step
    time.sleep(delay_s)
    step()
