"""The package's check of the running programs, before it replaces any file."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from previous_release import use_previous_release
from qfence_lab.fleet import make_small_fleet
from released_clusters import extract_archive

PREINST = Path(__file__).parents[2] / "packaging" / "debian" / "preinst"
STAND_IN_SOURCE = """#include <stdio.h>
#include <unistd.h>
int main(int count, char** arguments) { return count > 1 ? puts(VERSION) < 0 : pause(); }
"""


def run_preinst(directory, pids):
    """`pids` has the process id of each program that runs."""
    cases = "".join(f"*\\ {program}.service) echo {pid};; " for program, pid in pids.items())
    (directory / "systemctl").write_text(f'#!/bin/sh\ncase "$*" in {cases} *) echo 0;; esac\n')
    (directory / "systemctl").chmod(0o755)
    return subprocess.run([PREINST, "upgrade"], env={"PATH": f"{directory}:{os.environ['PATH']}"},
                          capture_output=True, text=True)


@pytest.mark.parametrize("state_release, versions, expected_error", [
    ("0.4.0", {}, None),
    ("0.6.0", {"qfenced": "0.6.0", "qfence-watchdog": "0.6.0", "qfence-blockd": "0.6.0"}, None),
    ("0.5.0", {"qfenced": "0.7.0", "qfence-watchdog": "0.10.0"}, None),
    ("0.5.0", {"qfenced": "0.5.0"}, "the running qfenced has version 0.5.0"),
    ("0.6.0", {"qfenced": "0.6.0", "qfence-watchdog": "0.4.0"}, "watchdog has version 0.4.0"),
    ("0.6.0", {"qfence-blockd": "0.5.0"}, "blockd has version 0.5.0"),
    ("0.4.0", {"qfenced": "0.6.0"}, "below feature version 2"),
    ("0.5.0", {"qfenced": "0.6.0"}, "below feature version 2"),
])
def test_live_upgrade_needs_the_previous_release(tmp_path, state_release, versions, expected_error):
    extract_archive(state_release, tmp_path)
    pids = {}
    with ExitStack() as stack, open(tmp_path / "cluster/hosts/r1-h1/state/raft.db") as database:
        for program, version in versions.items():
            subprocess.run(["cc", "-x", "c", f'-DVERSION="{version}"', "-o", tmp_path / program,
                            "-"], input=STAND_IN_SOURCE, text=True, check=True)
            process = stack.enter_context(subprocess.Popen(tmp_path / program, stdin=database))
            stack.callback(process.kill)
            pids[program] = process.pid
            (tmp_path / program).unlink()  # As after an earlier upgrade.
        result = run_preinst(tmp_path, pids)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert expected_error in result.stderr if expected_error else not result.stderr


def test_running_cluster_of_the_previous_release_is_accepted(start_lab, tmp_path):
    with use_previous_release():
        lab = start_lab(make_small_fleet(1, vm_count=1))
    host = lab.hosts["r1-h1"]
    result = run_preinst(tmp_path, {"qfenced": host.daemon.pid,
                                    "qfence-watchdog": host.watchdog.pid,
                                    "qfence-blockd": lab.cluster.block_service.shards[0].pid})
    assert (result.returncode, result.stderr) == (0, "")
