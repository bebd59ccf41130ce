"""One function for each performance target. Its docstring is its description in --help."""

import json
import math
import statistics
import subprocess
from collections.abc import Callable, Iterator

from qfence_lab.evidence import NS_PER_MS, Evidence
from qfence_lab.fleet import make_event
from qfence_lab.percentiles import compute_percentiles
from qfence_lab.processes import get_program_path
from qfence_lab.scenario import DEFAULT_LEASE_MS
from qfence_lab.schema import Table

from .boot_storm import measure_boot_storm, measure_mixed_boot_storm, measure_qemu_boot_storm
from .definitions import generate_fleet_rules
from .failover import measure_failover, measure_fault_mix
from .stages import measure_stages
from .stored_data import measure_large_import, measure_large_state, measure_small_state
from .trial import FAST_LEASE_MS, Measurement, PromiseViolation, Trial

P99_OVERHEAD = "overhead, p99"
LOAD_DURATION_S = 10
IDLE_DURATION_S = 15


def list_host_costs(evidence: Evidence, key: str) -> list[float]:
    return [host[key] + host["watchdog"][key] for host in evidence.resources.values()]


def measure_planning(trial: Trial) -> Iterator[Measurement]:
    """plan the recovery of a quarter of the hosts"""
    for host_count, vm_count, target_ms in ((80, 3200, 10), (1000, 40_000, 200)):
        result = subprocess.run(
            [get_program_path("qfence-planning-bench"), f"--hosts={host_count}",
             f"--vms={vm_count}", f"--seed={trial.seed}"], stdout=subprocess.PIPE, text=True)
        if result.returncode:
            raise PromiseViolation(f"qfence-planning-bench failed: {result.stdout}")
        yield Measurement(f"{host_count:,} hosts, {vm_count:,} VMs",
                          json.loads(result.stdout.splitlines()[-1])["planning_ms"], "ms",
                          target_ms)


def measure_idle_cost(trial: Trial) -> Iterator[Measurement]:
    """CPU and memory of each host's daemon plus watchdog"""
    rss_target_mib = 160 if trial.is_large else 64
    for lease_ms in (DEFAULT_LEASE_MS, FAST_LEASE_MS):
        with trial.run_events([], IDLE_DURATION_S, lease_ms) as evidence:
            prefix = f"lease {lease_ms // 1000} s: "
            for key, name, unit, target in (
                    ("cpu_percent", "CPU", "%", 3 if trial.is_large else 2),
                    ("peak_rss_mib", "peak RSS", "MiB", rss_target_mib),
                    ("final_rss_mib", "final RSS", "MiB", rss_target_mib)):
                values = list_host_costs(evidence, key)
                yield Measurement(f"{prefix}{name}, median host", statistics.median(values), unit,
                                  target)
                yield Measurement(f"{prefix}{name}, busiest host", max(values), unit, target)
            yield Measurement(f"{prefix}datagrams",
                              evidence.network["forwarded_datagrams"] // IDLE_DURATION_S, "/s")


def measure_requests(trial: Trial) -> Iterator[Measurement]:
    """open-loop operator requests through all hosts, Zipf 1.1"""
    cases = [(500, 250)] if trial.is_large else [(500, 25), (5000, 0)]
    for rate_per_s, target_ms in cases:
        events = [make_event(0, "load", rate_per_s=rate_per_s, zipf=1.1, for_s=LOAD_DURATION_S)]
        # A backlog of more than one second is still unanswered at the end, and counts as failed.
        with trial.run_events(events, LOAD_DURATION_S + 1) as evidence:
            yield from _summarize_load(evidence, rate_per_s, LOAD_DURATION_S, target_ms or None)


def measure_admission(trial: Trial) -> Iterator[Measurement]:
    """500 requests/s with admission control, and a rule for every five VMs"""
    document = trial.make_document()
    document["cluster"]["admission_control"] = True
    document |= {"rules": list(generate_fleet_rules(document)), "duration_s": LOAD_DURATION_S + 3,
                 "events": [make_event(2, "load", rate_per_s=500, zipf=1.1, for_s=LOAD_DURATION_S)]}
    with trial.run_document(document) as evidence:
        yield from _summarize_load(evidence, 500, LOAD_DURATION_S, 25)


def measure_election(trial: Trial) -> Iterator[Measurement]:
    """500 requests/s across the loss of the leader's quarter of the hosts"""
    fault = make_event(trial.draw_fault_time(), "partition", hosts=["leader-quarter"])
    load = make_event(0, "load", rate_per_s=500, zipf=1.1, for_s=fault["at_s"] + 3)
    with trial.run_events([load, fault], fault["at_s"] + 12) as evidence:
        lost_hosts = evidence.get_faults("partition")[0]["hosts"]
        slowest_ns = max(row["complete_ns"] - row["scheduled_ns"] for row in evidence.requests
                         if row["via"] not in lost_hosts)
        yield Measurement("slowest request through a survivor", slowest_ns / NS_PER_MS, "ms",
                          None if trial.is_large else 900)


def measure_blackout(trial: Trial) -> Iterator[Measurement]:
    """drop all cluster traffic"""
    for lease_ms, for_s in ((FAST_LEASE_MS, 6), (DEFAULT_LEASE_MS, 33)):
        event = make_event(trial.draw_fault_time(), "blackout", hosts=["all"], for_s=for_s)
        yield from _count_fences(trial, event, lease_ms, f"{for_s} s")


def measure_delay(trial: Trial) -> Iterator[Measurement]:
    """delay all cluster traffic, one way"""
    cases = [(FAST_LEASE_MS, 1500, 0), (DEFAULT_LEASE_MS, 5000, 30)]
    for lease_ms, delay_ms, loss_percent in cases[1:] if trial.is_large else cases:
        event = make_event(trial.draw_fault_time(), "degrade", hosts=["all"], delay_ms=delay_ms,
                           loss_percent=loss_percent, for_s=lease_ms / 1000 + 10)
        yield from _count_fences(trial, event, lease_ms, f"{delay_ms} ms, {loss_percent}% loss")


def measure_loaded_recovery(trial: Trial) -> Iterator[Measurement]:
    """recovery at the peak request rate"""
    # The load spares the larger VMs, so that most outages are ended by the recovery alone.
    return _measure_rack_loss(trial, [make_event(
        0, "load", rate_per_s=500 if trial.is_large else 5000, zipf=1.1, vms=["dev"])])


def measure_polled_recovery(trial: Trial) -> Iterator[Measurement]:
    """recovery while 50 clients poll the status and the VM list each second"""
    return _measure_rack_loss(trial, [make_event(0, "poll", client_count=50, path=path)
                                      for path in ("/v1/status", "/v1/vms?limit=1000")])


def measure_delayed_recovery(trial: Trial) -> Iterator[Measurement]:
    """recovery with 300 ms, and with 1.5 s, of one-way delay on every link"""
    for delay_ms, target_ms in ((300, 2000), (1500, 9500)):
        degrade = make_event(0, "degrade", hosts=["all"], delay_ms=delay_ms)
        for measurement in _measure_rack_loss(trial, [degrade], delay_ms / 1000):
            if measurement.name.startswith(("stage", "overhead")):
                yield Measurement(f"{delay_ms} ms: {measurement.name}", measurement.value, "ms",
                                  target_ms if measurement.name == P99_OVERHEAD else None)


def measure_recovery(trial: Trial) -> Iterator[Measurement]:
    """cut off a quarter of the hosts, the leader among them"""
    return _measure_rack_loss(trial, [])


def _measure_rack_loss(trial: Trial, background_events: list[Table],
                       delay_s: float = 0) -> Iterator[Measurement]:
    fault = make_event(trial.draw_fault_time(), "partition", hosts=["leader-quarter"])
    duration_s = fault["at_s"] + trial.make_document()["cluster"]["lease_ms"] / 1000
    duration_s += (10 if trial.is_large else 4) + 14 * delay_s
    with trial.run_events([*background_events, fault], duration_s) as evidence:
        summary = evidence.summary
        false_fences = evidence.get_fenced_hosts() - {*evidence.get_faults("partition")[0]["hosts"]}
        if false_fences or summary["unrecovered_vm_count"]:
            raise PromiseViolation(
                f"{len(false_fences)} healthy hosts were fenced, and "
                f"{summary['unrecovered_vm_count']} VMs had not run again by the end; see "
                f"{evidence.directory}")
        yield Measurement("time until the lab was ready", evidence.inventory["startup_s"], "s", 120)
        yield Measurement("VMs recovered", summary["recovered_vm_count"])
        yield from measure_stages(evidence)
        overhead_ms = summary["overhead_ms"]
        yield Measurement("overhead, p50", overhead_ms["p50"], "ms")
        yield Measurement("overhead, max", overhead_ms["max"], "ms",
                          None if trial.is_large else 1500)
        yield Measurement(P99_OVERHEAD, overhead_ms["p99"], "ms", 2000 if trial.is_large else 750)


def _count_fences(trial: Trial, event: Table, lease_ms: int, label: str) -> Iterator[Measurement]:
    duration_s = event["at_s"] + max(event["for_s"], lease_ms / 1000) + 5
    with trial.run_events([event], duration_s, lease_ms) as evidence:
        prefix = f"lease {lease_ms // 1000} s, {label}: "
        yield Measurement(prefix + "hosts fenced", len(evidence.get_fenced_hosts()), target=0)
        yield Measurement(prefix + "hosts that lost their lease",
                          len({row["host"] for row in evidence.get_host_events("lease_lost")}),
                          target=0)
        yield Measurement(prefix + "VMs stopped", len(evidence.get_interrupted_vms()), target=0)


def _summarize_load(evidence: Evidence, rate_per_s: int, duration_s: int,
                    target_ms: float | None) -> Iterator[Measurement]:
    # The cluster's refusal of, say, relocating a disabled VM is a correct answer too.
    answered = [row for row in evidence.requests
                if row["result"] == "ok" or row["error"] in ("conflict", "no_capacity")]
    # From the scheduled instant, so that a client that falls behind hides no latency.
    latency_ms = compute_percentiles(
        (row["complete_ns"] - row["scheduled_ns"]) / NS_PER_MS for row in answered) or {}
    prefix = f"{rate_per_s:,}/s: "
    yield Measurement(prefix + "acknowledged", evidence.summary["requests"]["ok"])
    yield Measurement(prefix + "shed or unanswered", rate_per_s * duration_s - len(answered),
                      target=0)
    yield Measurement(prefix + "latency, p50", latency_ms.get("p50", math.inf), "ms")
    yield Measurement(prefix + "latency, p99", latency_ms.get("p99", math.inf), "ms", target_ms)


# In the order of execution; the headline figure comes last.
BENCHMARKS: dict[str, Callable[[Trial], Iterator[Measurement]]] = {
    "planning": measure_planning,
    "idle": measure_idle_cost,
    "requests": measure_requests,
    "admission": measure_admission,
    "small-state": measure_small_state,
    "large-state": measure_large_state,
    "large-import": measure_large_import,
    "election": measure_election,
    "blackout": measure_blackout,
    "delay": measure_delay,
    "recovery-load": measure_loaded_recovery,
    "recovery-polled": measure_polled_recovery,
    "recovery-delay": measure_delayed_recovery,
    "recovery": measure_recovery,
    "fault-mix": measure_fault_mix,
    "boot-storm": measure_boot_storm,
    "boot-storm-mixed": measure_mixed_boot_storm,
    "boot-storm-qemu": measure_qemu_boot_storm,
    "failover": measure_failover,
}
