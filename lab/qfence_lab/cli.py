"""The command line of the lab."""

import argparse
import sys
import tempfile
import traceback
from pathlib import Path

from .console import Console
from .errors import LabError
from .evidence import Evidence
from .runner import check_evidence, run_scenario
from .scenario_parser import load_scenario


def run_command_line() -> int:
    parser = argparse.ArgumentParser(prog="qfence lab")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("scenario", type=Path)
    run.add_argument("--output", type=Path)
    commands.add_parser("check").add_argument("output", type=Path)
    options = parser.parse_args()
    try:
        if options.command == "check":
            return _report_evidence(check_evidence(options.output))
        scenario = load_scenario(options.scenario)
        directory = options.output or Path(tempfile.mkdtemp(prefix="qfence-lab-"))
        return _report_evidence(run_scenario(scenario, directory, Console()))
    except (LabError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
    except Exception:
        traceback.print_exc()
    return 2


def _report_evidence(evidence: Evidence) -> int:
    Console().report_summary(evidence.summary)
    return 0 if evidence.summary["all_held"] else 1
