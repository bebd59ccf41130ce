"""Builds the programs of the previous release from the git history, once."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from qfence_lab.limits import count_cores

COMMIT = "f6dcdb1"  # 0.4.0
PROGRAMS = ["qfenced", "qfence", "qfence-watchdog", "qfence-simvm", "qfence-blockd"]


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), capture_output=True, check=True, **options)


def build_programs(directory):
    """Returns the directory of the programs. They are not optimized, to build faster."""
    if not os.environ.get("QFENCE_BUILD_PREVIOUS_RELEASE"):
        pytest.skip("the build takes 20 CPU-minutes; set QFENCE_BUILD_PREVIOUS_RELEASE=1, as in CI")
    try:
        archive = run_command("git", "archive", COMMIT, cwd=Path(__file__).parents[2]).stdout
    except (OSError, subprocess.CalledProcessError):
        pytest.skip(f"commit {COMMIT} is not in this checkout; run `git fetch --unshallow`")
    run_command("tar", "--extract", "--directory", directory, input=archive)
    run_command("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja",
                "-DCMAKE_BUILD_TYPE=None")
    run_command("nice", "ninja", "-C", directory / "build", "-j", count_cores(), *PROGRAMS)
    return directory / "build" / "bin"


def provide_bin_directory(current_directory):
    """Returns a directory with the previous release's PROGRAMS, and this build's lab tools.

    QFENCE_PREVIOUS_BIN_DIRECTORY may name an existing build of that release.
    """
    directory = current_directory.parent / "previous-release"
    bin_directory = directory / "bin"
    bin_directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (bin_directory / "qfenced").exists():
            built = Path(os.environ.get("QFENCE_PREVIOUS_BIN_DIRECTORY") or
                         build_programs(directory))
            # That release has one watchdog, for hosts and for the lab.
            (bin_directory / "qfence-lab-watchdog").symlink_to(built / "qfence-watchdog")
            for name in reversed(PROGRAMS):
                (bin_directory / name).symlink_to(built / name)
        for path in (*current_directory.iterdir(), current_directory.parent / "lib"):
            link = directory / path.relative_to(current_directory.parent)
            if not link.is_symlink():
                link.symlink_to(path)
    return bin_directory
