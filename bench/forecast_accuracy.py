"""Compares `qfence plan --fail` with real recoveries of random lab fleets:
PYTHONPATH=lab python3 bench/forecast_accuracy.py OUTPUT_DIRECTORY SEED...

Each fleet loses one rack, gets it back, and loses another rack or host. One Markdown row is printed
for each loss. Exits with status 1 if a predicted p99 that is not marked as unmeasured is off by
more than 20%.
"""

import argparse
import math
import random
import statistics
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from qfence_lab.boot_load import BootLoad
from qfence_lab.boot_storm import compute_limit_s
from qfence_lab.live import LiveLab, wait_until
from qfence_lab.schema import Table

RACKS = ("r1", "r2", "r3", "r4")
MAX_ERROR = 0.2
BOOT_LOAD_STRIDE = 40
TIMEOUT_S = 300
RESTART_GRACE_S = 25  # For this long, a restarted voter suspects no host.


def make_random_fleet(seed: int, hosts_per_rack: int | None) -> tuple[Table, list[str]]:
    """Returns the scenario, and the names of its features."""
    generator = random.Random(seed)
    features = [name for name, share in (("dependencies", 0.5), ("storage", 0.4), ("throttle", 0.3),
                                         ("uneven hosts", 0.4), ("long lease", 0.3))
                if generator.random() < share]
    launch_ms = generator.choice((0, 100, 400, 900))
    hosts: list[Table] = [
        {"rack": rack, "memory_mib": 65536, "vcpus": 256,
         "launch_ms": launch_ms * (generator.choice((1, 1, 2, 5)) if "uneven hosts" in features
                                   else 1)}
        for rack in RACKS for _ in range(hosts_per_rack or generator.randint(1, 3))]
    groups: list[Table] = [
        {"name": name, "priority": priority, "count": len(hosts) * generator.randint(1, max_count),
         "memory_mib": generator.choice((256, 1024, 2048)), "vcpus": 1,
         "boot_ms": generator.randint(500, 4000 if "storage" in features else 12000),
         "write_interval_ms": 2000, "initial_hosts": ["all"]}
        for name, priority, max_count in (("db", 900, 3), ("app", 500, 6), ("web", 200, 6))]
    cluster: Table = {"witness": True, "lease_ms": 10000,
                      "failover_delay_ms": 0 if "long lease" in features else 5000}
    if "throttle" in features:
        cluster |= generator.choice(({"max_starts_per_host": generator.randint(1, 3)},
                                     {"max_starts_per_cluster": generator.randint(6, 16)}))
    storage: Table = {"shard_count": 1, "queue_order": "fifo"}
    if "storage" in features:
        key = generator.choice(("max_bytes_per_s", "max_requests_per_s"))
        work = 0.0
        for group in groups:
            load = BootLoad(generator.choice(("clean", "after_crash")), BOOT_LOAD_STRIDE)
            group |= {"boot_load": load[0], "boot_load_stride": BOOT_LOAD_STRIDE,
                      "write_interval_ms": 20000}
            work += compute_limit_s(load, group["count"] // len(RACKS), {key: 1})
        storage[key] = math.ceil(work / generator.uniform(12, 30))
    names = [[f"{group['name']}-{number + 1}" for number in range(group["count"])]
             for group in groups]
    rules = [{"name": f"order-{level}", "kind": "start_after", "vms": names[level],
              "after": names[level - 1]}
             for level in range(1, generator.randint(2, 3)) if "dependencies" in features]
    return {"seed": seed, "duration_s": 20, "cluster": cluster, "storage": storage, "hosts": hosts,
            "vms": groups, "rules": rules}, features


def compute_p99(values: list[int]) -> int:
    return sorted(values)[math.ceil(0.99 * len(values)) - 1]


def wait_for_quiescence(lab: LiveLab) -> None:
    def is_quiescent() -> bool:
        status = lab.get_json("/v1/status")
        failover = status["failover"]
        return bool(status["readiness_counts"]["ready"] == status["vm_counts"]["total"]
                    and all(rack["online_count"] == rack["host_count"] for rack in status["racks"])
                    and not (failover["failover_delay_ms"] and failover["long_lease_vm_count"]))
    wait_until(is_quiescent, TIMEOUT_S)


def measure_loss(lab: LiveLab, selector: str,
                 incident_id: int) -> tuple[list[tuple[int, int]], bool]:
    """Returns each VM's predicted and measured ready_ms, and whether all had a measured basis."""
    wait_for_quiescence(lab)
    plan = lab.send_request("POST", "/v1/plan", {"fail": [selector]}).parse_body()
    lab.inject("crash", hosts=[selector])
    wait_until(lambda: [
        incident for incident in lab.get_json("/v1/incidents", "witness")["incidents"]
        if incident["id"] == incident_id
        and incident["recovered_count"] == len(plan["placements"])], TIMEOUT_S)
    measured_ms = {vm["vm"]: vm["ready_ms"]
                   for vm in lab.get_json(f"/v1/incidents/{incident_id}")["vms"]}
    lab.inject("restart", hosts=[selector])
    return ([(row["predicted_ready_ms"], measured_ms[row["vm"]]) for row in plan["placements"]],
            all(row["basis"] == "measured" for row in plan["placements"]))


def measure_fleet(seed: int, hosts_per_rack: int | None, directory: Path) -> Iterator[float]:
    """Prints a row for each loss, and yields the relative error of each measured p99."""
    document, features = make_random_fleet(seed, hosts_per_rack)
    generator = random.Random(seed)
    first_rack, second_rack = generator.sample(RACKS, 2)
    selectors = (first_rack, generator.choice((second_rack, second_rack, f"{second_rack}-h1")))
    lab = LiveLab(document, directory / str(seed))
    try:
        for incident_id, selector in enumerate(selectors, 1):
            time.sleep(RESTART_GRACE_S if incident_id > 1 else 0)
            pairs, is_measured = measure_loss(lab, selector, incident_id)
            predicted_ms, measured_ms = (compute_p99(list(times)) for times in zip(*pairs))
            error = predicted_ms / measured_ms - 1
            vm_error = statistics.median(abs(left / right - 1) for left, right in pairs)
            print(f"| {seed} | {len(document['hosts'])} | {', '.join(features)} | {incident_id}: "
                  f"{selector} | {len(pairs)} | {predicted_ms / 1000:.1f} | "
                  f"{measured_ms / 1000:.1f} | {error:+.0%} | {vm_error:.0%} | "
                  f"{'measured' if is_measured else 'unmeasured'} |", flush=True)
            if is_measured:
                yield error
    finally:
        lab.stop()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--hosts-per-rack", type=int, help="default: 1 to 3 for each rack")
    arguments = parser.parse_args()
    print("| seed | hosts | features | loss | VMs | predicted p99, s | measured p99, s | error "
          "| median error of a VM | basis |\n|---|---|---|---|---|---|---|---|---|---|")
    errors = [error for seed in arguments.seeds for error in measure_fleet(
        seed, arguments.hosts_per_rack, arguments.output_directory)]
    return int(any(abs(error) > MAX_ERROR for error in errors))


if __name__ == "__main__":
    sys.exit(main())
