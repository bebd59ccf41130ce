"""The benchmarks of the short lease, with default settings."""

import statistics
from collections.abc import Iterator
from itertools import pairwise

from qfence_lab.evidence import NS_PER_S, Evidence
from qfence_lab.fleet import make_event
from qfence_lab.scenario import DEFAULT_FAILOVER_DELAY_MS, DEFAULT_LEASE_MS

from .trial import Measurement, PromiseViolation, Trial

BOOT_MS = 30_000
# None is a permanent failure.
SILENCES_S = (3, 6, 9, 15, 30, 60, None)


def measure_failover(trial: Trial) -> Iterator[Measurement]:
    """power loss of one host, and of the leader's rack, with default settings"""
    for name, selector, target_ms in (("host", "r2-h1", 12_500), ("rack", "leader-rack", 13_000)):
        crash = make_event(trial.draw_fault_time(), "crash", hosts=[selector], silent=True)
        load = make_event(0, "load", rate_per_s=20, vms=["dev"])
        with trial.run_events([load, crash], crash["at_s"] + 20, DEFAULT_LEASE_MS) as evidence:
            if count := evidence.summary["unrecovered_vm_count"]:
                raise PromiseViolation(f"{count} VMs had not run again; see {evidence.directory}")
            for key in ("p50", "p99", "max"):
                yield Measurement(f"{name}: first write, {key}",
                                  evidence.summary["downtime_ms"][key], "ms", target_ms)


def measure_fault_mix(trial: Trial) -> Iterator[Measurement]:
    """downtime of transient and permanent silences, with and without the short lease"""
    for delay_ms in (DEFAULT_FAILOVER_DELAY_MS, 0):
        # Each host is alone in its rack, and together they are a minority.
        hosts = [f"r{index + 1}-h1" for index in range(len(SILENCES_S))]
        fault_s = BOOT_MS / 1000 + trial.draw_fault_time()
        document = trial.make_document(DEFAULT_LEASE_MS)
        document["cluster"]["failover_delay_ms"] = delay_ms
        document["hosts"] = [{"rack": f"r{index + 1}", "memory_mib": 16384, "vcpus": 16}
                             for index in range(2 * len(hosts) + 2)]
        document["vms"] = [{"name": "vm", "count": 4 * len(document["hosts"]), "memory_mib": 1024,
                            "vcpus": 1, "boot_ms": BOOT_MS, "initial_hosts": ["all"]}]
        document["events"] = [
            make_event(fault_s, "partition", hosts=[host], storage=True,
                       **({"for_s": silence_s} if silence_s else {}))
            for host, silence_s in zip(hosts, SILENCES_S)]
        document["duration_s"] = fault_s + (DEFAULT_LEASE_MS + BOOT_MS) / 1000 + 10
        with trial.run_document(document) as evidence:
            downtimes_s = [_compute_mean_downtime_s(evidence, host) for host in hosts]
        for silence_s, downtime_s in zip(SILENCES_S, downtimes_s):
            yield Measurement(f"failover_delay_ms={delay_ms}: silent for {silence_s or 'good'}"
                              f"{' s' if silence_s else ''}", downtime_s, "s")
        yield Measurement(f"failover_delay_ms={delay_ms}: total", sum(downtimes_s), "s")


def _compute_mean_downtime_s(evidence: Evidence, host: str) -> float:
    """The longest gap between the writes of each VM that began on `host`."""
    return statistics.mean(
        max(later - earlier for earlier, later in pairwise(
            time_ns for instance in instances for time_ns in instance.write_times_ns)) / NS_PER_S
        for instances in evidence.instances.values() if instances[0].host == host)
