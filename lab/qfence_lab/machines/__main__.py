"""The command line of a run on separate machines: python3 -m qfence_lab.machines."""

import argparse
import asyncio
import sys
from pathlib import Path

from ..errors import LabError
from ..scenario_parser import load_scenario
from .client import MachineClient
from .collection import merge_log_archives, write_log_archive
from .deployment import start_programs, write_archives


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m qfence_lab.machines")
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        command.add_argument("directory", type=lambda text: Path(text).resolve(), metavar="DIR")
        return command

    command = add_command("prepare", "write one archive for each machine to DIR")
    command.add_argument("--scenario", type=Path, required=True)
    command.add_argument("--hosts", nargs="+", required=True, metavar="IP")
    command.add_argument("--storage", nargs="+", required=True, metavar="IP")
    add_command("start", "start the programs of the archive that was extracted to DIR")
    add_command("register", "register the VMs and wait until all of them run")
    add_command("load", "send the scenario's load, then read the final state").add_argument(
        "--duration", type=float, required=True, metavar="SECONDS")
    add_command("collect", "archive this machine's logs").add_argument(
        "--output", type=Path, required=True, metavar="ARCHIVE")
    command = add_command("merge", "merge the machines' logs into the evidence directory DIR")
    command.add_argument("archives", type=Path, nargs="+", metavar="ARCHIVE")
    command.add_argument("--faults", type=Path, required=True, help="faults.jsonl, in Unix time")
    return parser


def run_command(options: argparse.Namespace) -> None:
    directory = options.directory
    match options.command:
        case "prepare":
            write_archives(load_scenario(options.scenario), options.hosts, options.storage,
                           directory)
        case "start":
            start_programs(directory)
        case "register":
            asyncio.run(MachineClient(directory).register_vms())
        case "load":
            asyncio.run(MachineClient(directory).run_load(options.duration))
        case "collect":
            write_log_archive(directory, options.output)
        case "merge":
            merge_log_archives(options.archives, options.faults, directory)


try:
    run_command(build_parser().parse_args())
except (LabError, OSError) as error:
    print(f"error: {error}", file=sys.stderr)
    sys.exit(2)
