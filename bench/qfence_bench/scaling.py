"""Plots a host's idle cost against the cluster's size, at the default lease."""

import argparse
import csv
import secrets
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from qfence_lab.scenario import DEFAULT_LEASE_MS

from .benchmarks import IDLE_DURATION_S, list_host_costs
from .trial import Trial

# All-to-all renewal of 1,000 hosts is millions of datagrams a second: too many for one machine.
HOST_COUNTS = {"aggregated": (20, 80, 250, 1000), "all_to_all": (20, 80, 250)}
COLUMNS = ["renewal_mode", "host_count", "median_cpu_percent", "max_cpu_percent",
           "median_peak_rss_mib", "max_peak_rss_mib", "datagrams_per_s"]


def measure_rows(directory: Path) -> Iterator[list[object]]:
    for mode, host_counts in HOST_COUNTS.items():
        for host_count in host_counts:
            trial = Trial(host_count, secrets.randbelow(10**9), {"renewal_mode": mode},
                          directory / "trial", keeps_evidence=False)
            with trial.run_events([], IDLE_DURATION_S, DEFAULT_LEASE_MS) as evidence:
                row: list[object] = [mode, host_count]
                for key in ("cpu_percent", "peak_rss_mib"):
                    costs = list_host_costs(evidence, key)
                    row += [round(statistics.median(costs), 2), round(max(costs), 2)]
                yield [*row, evidence.network["forwarded_datagrams"] // IDLE_DURATION_S]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="./run plot scaling", description=__doc__)
    parser.add_argument("--output", type=Path, metavar="DIR", help="default: journal/images",
                        default=Path(__file__).parents[2] / "journal" / "images")
    output_directory = parser.parse_args().output
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as work_directory:
        rows = list(measure_rows(Path(work_directory)))
    with (output_directory / "scaling.csv").open("w") as file:
        csv.writer(file, lineterminator="\n").writerows([COLUMNS, *rows])
    subprocess.run(["gnuplot", Path(__file__).with_suffix(".gnuplot")], cwd=output_directory,
                   check=True)
