"""The command line of ./run bench."""

import argparse
import secrets
import statistics
import sys
import tempfile
from pathlib import Path

from qfence_lab.control import parse_value
from qfence_lab.errors import LabError
from qfence_lab.fleet import choose_hosts_per_rack
from qfence_lab.json_lines import append_row
from qfence_lab.limits import count_cores

from .benchmarks import BENCHMARKS, P99_OVERHEAD
from .trial import Measurement, PromiseViolation, Trial


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="./run bench", formatter_class=argparse.RawDescriptionHelpFormatter,
        description="Exit status: 0 measured (also if a target is missed), 1 a promise was "
                    "violated, 2 error.",
        epilog="benchmarks:\n" + "\n".join(f"  {name:16} {function.__doc__}"
                                           for name, function in BENCHMARKS.items()))
    parser.add_argument("names", nargs="*", metavar="BENCHMARK", help="default: all")
    parser.add_argument("--hosts", type=int, metavar="N",
                        help="a multiple of 4 or 25 (default: 80, or what fits this machine)")
    parser.add_argument("--repeats", type=int, default=1, metavar="N", help="default: 1")
    parser.add_argument("--seed", type=int, metavar="N", help="the first seed (default: random)")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a cluster setting, such as renewal_mode=aggregated")
    parser.add_argument("--output", type=Path, metavar="DIR",
                        help="keep each run's evidence, and results.jsonl, in DIR")
    options = parser.parse_intermixed_args()
    for name in set(options.names) - set(BENCHMARKS):
        parser.error(f"unknown benchmark '{name}'; expected one of {', '.join(BENCHMARKS)}")
    options.hosts = 4 * choose_hosts_per_rack() if options.hosts is None else options.hosts
    if options.hosts < 4 or options.hosts % 4 and options.hosts % 25:
        parser.error(f"--hosts: expected a positive multiple of 4 or 25, got {options.hosts}")
    if options.repeats < 1:
        parser.error(f"--repeats: expected at least 1, got {options.repeats}")
    return options


def run_benchmarks(options: argparse.Namespace) -> None:
    directory = options.output or Path(tempfile.mkdtemp(prefix="qfence-bench-"))
    directory.mkdir(parents=True, exist_ok=True)
    first_seed = secrets.randbelow(10**9) if options.seed is None else options.seed
    settings = {key: parse_value(text)
                for key, _, text in (assignment.partition("=") for assignment in options.set)}
    print(f"{options.hosts} hosts on {count_cores()} cores; results in {directory}")
    overheads_ms = []
    for name in filter(lambda name: name in options.names or not options.names, BENCHMARKS):
        for seed in range(first_seed, first_seed + options.repeats):
            print(f"\n{name}, seed {seed}: {BENCHMARKS[name].__doc__}", flush=True)
            trial = Trial(options.hosts, seed, settings, directory / f"{name}-{seed}",
                          keeps_evidence=options.output is not None)
            for measurement in BENCHMARKS[name](trial):
                print(format_measurement(measurement), flush=True)
                append_row(directory / "results.jsonl", {
                    "benchmark": name, "hosts": options.hosts, "seed": seed, **settings,
                    **measurement._asdict()})
                if name == "recovery" and measurement.name == P99_OVERHEAD:
                    overheads_ms.append(measurement.value)
    if overheads_ms:
        print(f"\nmedian of {len(overheads_ms)}; range {min(overheads_ms) / 1000:.3f} to "
              f"{max(overheads_ms) / 1000:.3f} s")
        print(f"p99 overhead: {statistics.median(overheads_ms) / 1000:.3f} s")


def format_measurement(measurement: Measurement) -> str:
    name, value, unit, target, floor = measurement
    text = f"  {name:58}{value:10.{0 if isinstance(value, int) else 2}f} {unit:4}"
    if floor is not None:
        text += f"  floor {floor:.2f}"
    if target is not None:
        text += f"  target <= {target:.5g}: {'met' if value <= target else 'MISSED'}"
    return text.rstrip()


if __name__ == "__main__":
    try:
        run_benchmarks(parse_options())
    except (LabError, OSError, PromiseViolation) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1 if isinstance(error, PromiseViolation) else 2)
