"""The command line of `./run promises`."""

import argparse
import sys
from pathlib import Path

from .campaign import run_campaign
from .checker import CHECKS, check_directory


def parse_arguments():
    parser = argparse.ArgumentParser(
        prog="./run promises", epilog="Exit status: 0 all held, 1 a violation, 2 invalid input.")
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="check one evidence directory")
    check.add_argument("directory", type=Path)
    check.add_argument(
        "--clock-tolerance-ms", type=int, default=0, metavar="N",
        help="for separate machines: the largest difference between their clocks; also permits "
             "late close rows and a final read after end_ns")
    campaign = commands.add_parser("campaign", help="run and check the fault scenarios")
    campaign.add_argument("patterns", nargs="*", default=["*"], metavar="PATTERN",
                          help="scenario names with wildcards (default: all)")
    campaign.add_argument("--output", type=Path, required=True, metavar="DIR")
    campaign.add_argument("--seed", type=int, default=1, metavar="N")
    campaign.add_argument("--keep", action="store_true", help="keep the evidence of passed runs")
    return parser.parse_args()


def run_command(arguments):
    """Returns whether every promise held."""
    if arguments.command == "campaign":
        return run_campaign(arguments.output, arguments.seed, arguments.patterns, arguments.keep)
    report = check_directory(arguments.directory, arguments.clock_tolerance_ms)
    print(report)
    print("held:", *(category for category in CHECKS if category not in report.violations))
    return not report.violations


if __name__ == "__main__":
    try:
        sys.exit(0 if run_command(parse_arguments()) else 1)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
