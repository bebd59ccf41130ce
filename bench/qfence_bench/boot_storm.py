"""A lost rack's VMs boot on rate-limited storage, with and without boot admission."""

import asyncio
import os
import shutil
import struct
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from qfence_lab.boot_storm import compute_limit_s, read_boot_times
from qfence_lab.evidence import NS_PER_MS, NS_PER_S
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.lab import Lab
from qfence_lab.percentiles import compute_percentiles
from qfence_lab.processes import get_program_path
from qfence_lab.scenario import DEFAULT_FAILOVER_DELAY_MS, DEFAULT_LEASE_MS
from qfence_lab.scenario_parser import parse_scenario
from qfence_lab.schema import Table

from .trial import Measurement, PromiseViolation, Trial

TOP_PRIORITY = 900
# The storage of 800 boots, for each of them: 5 GB/s, or 300,000 requests a second.
BYTES_PER_S_PER_BOOT = 6_250_000
REQUESTS_PER_S_PER_BOOT = 375
LATENCY_US = 300
# One shard cannot serve the whole load, so rates are divided and latencies multiplied by this.
STAND_IN_STRIDE = 20
PROBE_INTERVAL_S = 0.1
PROBE_BYTES = 4096
PREVIOUS_RELEASE_VARIABLE = "QFENCE_0_6_0_BIN_DIRECTORY"


def measure_boot_storm(trial: Trial) -> Iterator[Measurement]:
    """a rack boots after a crash, on FIFO storage that is bound by bandwidth"""
    document = _make_stand_in_document(trial, clean_groups=())
    document["storage"]["max_bytes_per_s"] = _scale_rate(document, BYTES_PER_S_PER_BOOT)
    return _compare_variants(trial, document)


def measure_mixed_boot_storm(trial: Trial) -> Iterator[Measurement]:
    """the same with large and small boots, on FIFO storage that is bound by requests"""
    document = _make_stand_in_document(trial, clean_groups=("web",))
    document["storage"]["max_requests_per_s"] = _scale_rate(document, REQUESTS_PER_S_PER_BOOT)
    return _compare_variants(trial, document)


def measure_qemu_boot_storm(trial: Trial) -> Iterator[Measurement]:
    """the 13 QEMU guests of one host replay a whole boot, on their share of 5 GB/s"""
    document = make_small_fleet(3, hypervisor="libvirt") | {"seed": trial.seed}
    group = {"memory_mib": 16, "vcpus": 1, "boot_load": "after_crash", "initial_hosts": ["r1"]}
    document["vms"] = [group | {"name": "db", "count": 3, "priority": TOP_PRIORITY},
                       group | {"name": "app", "count": 10}]
    document["storage"] = {"queue_order": "fifo", "max_bytes_per_s": 13 * BYTES_PER_S_PER_BOOT}
    return _compare_variants(trial, document)


def _make_stand_in_document(trial: Trial, clean_groups: tuple[str, ...]) -> Table:
    document = trial.make_document(DEFAULT_LEASE_MS)
    for group in document["vms"]:
        group |= {"priority": TOP_PRIORITY if group["priority"] >= 700 else group["priority"],
                  "boot_load": "clean" if group["name"] in clean_groups else "after_crash",
                  "boot_load_stride": STAND_IN_STRIDE, "initial_hosts": ["all"],
                  "write_interval_ms": 1000 * STAND_IN_STRIDE}
    document["storage"] = {"shard_count": 1, "queue_order": "fifo",
                           "added_latency_us": LATENCY_US * STAND_IN_STRIDE}
    return document


def _scale_rate(document: Table, rate_per_boot: int) -> int:
    boot_count: int = sum(group["count"] for group in document["vms"]) // len(document["hosts"])
    return boot_count * rate_per_boot // STAND_IN_STRIDE


def _compare_variants(trial: Trial, document: Table) -> Iterator[Measurement]:
    off_document = document | {"cluster": document["cluster"] | {"boot_admission": False}}
    without_admission = list(_measure_variant(trial, "off", off_document))
    yield from without_admission
    yield from _measure_variant(trial, "on", document, without_admission[-1].value / 3)
    if directory := os.environ.get(PREVIOUS_RELEASE_VARIABLE):
        with _use_release(Path(directory)):
            yield from _measure_variant(trial, "0.6.0", document, has_short_lease=False)


@contextmanager
def _use_release(release_directory: Path) -> Iterator[None]:
    """Selects the programs of a release, but keeps the storage and those of the lab."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        shutil.copytree(release_directory, f"{directory}/bin")
        os.symlink(get_program_path("../lib"), f"{directory}/lib")
        for name in ("qfence-simvm", "qfence-blockd", "qfence-lab-exec", "qfence-labnet"):
            shutil.copy(get_program_path(name), f"{directory}/bin")
        with patch.dict(os.environ, QFENCE_BIN_DIRECTORY=f"{directory}/bin"):
            yield


def _measure_variant(trial: Trial, name: str, document: Table, target_ms: float | None = None,
                     has_short_lease: bool = True) -> Iterator[Measurement]:
    """With target_ms, each result has its target. The last result is the latency."""
    wait_ms = min(document["cluster"]["lease_ms"],
                  DEFAULT_FAILOVER_DELAY_MS if has_short_lease else DEFAULT_LEASE_MS)
    crash = make_event(trial.draw_fault_time(), "crash", hosts=["r1"], silent=True)
    latencies_ns: dict[int, int] = {}
    with trial.run_document(
            document | {"events": [crash], "duration_s": crash["at_s"] + wait_ms / 1000 + 95},
            lambda lab: _probe_read_latency(lab, latencies_ns)) as evidence:
        begin_ns, times = read_boot_times(evidence)
        if len(times) < evidence.summary["recovered_vm_count"]:
            raise PromiseViolation(f"only {len(times)} VMs were ready; see {evidence.directory}")
        for label, priority, factor in (("top priority", TOP_PRIORITY, 1.25), ("last VM", 0, 1.1)):
            loads = {vm.name: vm.boot_load for vm in parse_scenario(document).vms
                     if vm.name in times and vm.boot_load and vm.fields["priority"] >= priority}
            limit_s = sum(compute_limit_s(load, count, document["storage"])
                          for load, count in Counter(loads.values()).items())
            yield Measurement(f"{name}: {label} ready ({len(loads)} VMs)",
                              max(times[vm].ready_s for vm in loads), "s",
                              target_ms and factor * limit_s, limit_s)
        yield Measurement(f"{name}: last first write, after the fault",
                          evidence.summary["downtime_ms"]["max"] / 1000, "s", target_ms and 110)
    end_ns = begin_ns + max(boot.ready_s for boot in times.values()) * NS_PER_S
    percentiles = compute_percentiles(
        latency_ns / NS_PER_MS for time_ns, latency_ns in latencies_ns.items()
        if begin_ns <= time_ns <= end_ns) or {}
    yield Measurement(f"{name}: a running VM's read, p50", percentiles["p50"], "ms")
    yield Measurement(f"{name}: a running VM's read, p99", percentiles["p99"], "ms", target_ms)


async def _probe_read_latency(lab: Lab, latencies_ns: dict[int, int]) -> None:
    """Reads one disk at a constant rate, and stores each latency by the time of its request."""
    address, _, port = lab.cluster.block_service.addresses[0].rpartition(":")
    reader, writer = await asyncio.open_connection(address, port)
    name = f"{lab.cluster.scenario.vms[0].name}/epoch=1/host=probe/readonly=1".encode()
    # Fixed newstyle without padding, and NBD_OPT_EXPORT_NAME.
    writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
    await reader.readexactly(18 + 10)

    async def send_reads() -> None:
        while True:
            writer.write(
                struct.pack(">IHHQQI", 0x25609513, 0, 0, time.monotonic_ns(), 0, PROBE_BYTES))
            await asyncio.sleep(PROBE_INTERVAL_S)
    lab.background_tasks.start_task(send_reads())
    try:
        while True:
            send_ns = int.from_bytes((await reader.readexactly(16 + PROBE_BYTES))[8:16], "big")
            latencies_ns[send_ns] = time.monotonic_ns() - send_ns
    finally:
        writer.close()
