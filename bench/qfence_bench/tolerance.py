"""Plots the hosts fenced against blackout length and delay, with one lab run for each point."""

import argparse
import csv
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from qfence_lab.errors import LabError
from qfence_lab.fleet import choose_hosts_per_rack, make_event

from .trial import PromiseViolation, Trial

# The fault sizes in seconds, by lease_ms and fault. They are densest around the expected limit.
FAULT_SIZES_S = {
    (8000, "blackout"): (3, 6, 6.4, 6.6, 6.8, 7, 9),
    (8000, "delay"): (0.5, 1.5, 3, 3.2, 3.4, 3.5, 4.5),
    (45000, "blackout"): (20, 38, 39, 39.5, 40, 50),
    (45000, "delay"): (5, 12, 19, 19.75, 20, 25),
}


class Point(NamedTuple):
    lease_ms: int
    fault: str
    size_s: float


def count_fenced_hosts(host_count: int, seed: int, point: Point) -> int:
    """Applies the fault to every host at once. Raises PromiseViolation if the check fails."""
    trial = Trial(host_count, seed, {}, Path(tempfile.mkdtemp(prefix="qfence-tolerance-")),
                  keeps_evidence=False)
    lease_s = point.lease_ms / 1000
    at_s = trial.draw_fault_time()
    if point.fault == "blackout":
        event = make_event(at_s, "blackout", hosts=["all"], for_s=point.size_s)
    else:
        event = make_event(at_s, "degrade", hosts=["all"], delay_ms=point.size_s * 1000,
                           for_s=lease_s + 5)
    with trial.run_events([event], at_s + lease_s + 15, point.lease_ms) as evidence:
        return len(evidence.get_fenced_hosts() & set(evidence.hosts))


def plot_tolerance(output_directory: Path, job_count: int) -> None:
    host_count = 4 * choose_hosts_per_rack()
    points = [Point(*key, size_s) for key, sizes_s in FAULT_SIZES_S.items() for size_s in sizes_s]
    output_directory.mkdir(parents=True, exist_ok=True)
    rows: list[tuple[object, ...]] = [(*Point._fields, "fenced_host_count")]
    with ProcessPoolExecutor(job_count) as pool:
        counts = pool.map(partial(count_fenced_hosts, host_count), range(len(points)), points)
        for point, count in zip(points, counts):
            print(f"{point}: {count} of {host_count} hosts fenced", flush=True)
            rows.append((*point, count))
    with (output_directory / "tolerance.csv").open("w") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)
    subprocess.run(["gnuplot", "-e", f"host_count={host_count}",
                    Path(__file__).with_suffix(".gnuplot")], cwd=output_directory, check=True)
    print(output_directory / "tolerance.svg")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="./run plot tolerance", description=__doc__)
    parser.add_argument("--output", type=Path, required=True, metavar="DIR",
                        help="write tolerance.csv and tolerance.svg to DIR")
    parser.add_argument("--jobs", type=int, choices=range(1, 33), default=1, metavar="N",
                        help="labs to run at once (default: 1)")
    options = parser.parse_args()
    try:
        plot_tolerance(options.output, options.jobs)
    except (LabError, OSError, PromiseViolation) as error:
        sys.exit(f"error: {error}")
