"""Runs clang-tidy on the given source files, with the compile commands of a non-unity build.

Nearly all of a file's time goes into matching the checks against its headers. The files of one
target are therefore checked as one translation unit, which includes them. Each is also parsed
alone, for SINGLE_FILE_CHECKS, and to find a missing #include.
"""

import argparse
import json
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONFIG_PATH = Path(__file__).parents[1] / ".clang-tidy"
# Their findings depend on which file is the main one, or on the other files' definitions.
SINGLE_FILE_CHECKS = ["misc-unused-using-decls", "bugprone-exception-escape",
                      "bugprone-forward-declaration-namespace"]


def write_units(build_directory: Path, sources: set[Path]) -> dict[Path, list[Path]]:
    """Writes a translation unit for each target with several of `sources`, and their compile
    commands, to the subdirectory `units`. Returns the sources of each unit."""
    entries_by_target = defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        if Path(entry["file"]) in sources:
            # A file with options of its own gets a unit of its own.
            options, target = re.findall(r"(.*) -o \S*CMakeFiles/(\S+?)\.dir/", entry["command"])[0]
            entries_by_target[target, options].append(entry)
    unit_directory = build_directory / "units"
    unit_directory.mkdir(exist_ok=True)
    sources_by_unit, unit_entries = {}, []
    for (target, options), entries in entries_by_target.items():
        if len(entries) > 1:
            unit = unit_directory / f"{target}.cc"
            sources_by_unit[unit] = [Path(entry["file"]) for entry in entries]
            unit.write_text("".join(f'#include "{path}"  // NOLINT(bugprone-suspicious-include)\n'
                                    for path in sources_by_unit[unit]))
            unit_entries.append({"directory": str(build_directory), "file": str(unit),
                                 "command": f'{options} -c "{unit}"'})
    (unit_directory / "compile_commands.json").write_text(json.dumps(unit_entries))
    return sources_by_unit


def list_invocations(build_directory: Path, sources: set[Path]) -> list[Sequence[object]]:
    """Returns the arguments of each run of clang-tidy, the longest runs first."""
    sources_by_unit = write_units(build_directory, sources)
    included_sources = {path for paths in sources_by_unit.values() for path in paths}
    units = sorted(sources_by_unit, key=lambda unit: -len(sources_by_unit[unit]))
    unit_checks = ",".join(f"-{check}" for check in SINGLE_FILE_CHECKS)
    file_checks = ",".join(["-*", *SINGLE_FILE_CHECKS])
    return [*(["-p", unit.parent, f"--checks={unit_checks}", unit] for unit in units),
            *(["-p", build_directory, path] for path in sorted(sources - included_sources)),
            *(["-p", build_directory, f"--checks={file_checks}", path]
              for path in sorted(included_sources))]


def run_clang_tidy(arguments: Sequence[object]) -> bool:
    """Prints the findings, and returns whether there were none."""
    result = subprocess.run(
        ["clang-tidy-19", "--quiet", f"--config-file={CONFIG_PATH}", *map(str, arguments)],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    invocations = list_invocations(arguments.build_directory.resolve(),
                                   {path.resolve() for path in arguments.sources})
    with ThreadPoolExecutor(arguments.jobs) as executor:
        return 0 if all(list(executor.map(run_clang_tidy, invocations))) else 1


if __name__ == "__main__":
    sys.exit(main())
