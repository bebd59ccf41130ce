"""Builds the programs of an earlier release from the git history, once."""

import fcntl
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from qfence_lab.limits import count_cores

COMMITS = {"0.4.0": "f6dcdb1", "0.5.0": "cbfa4e4"}
# Each may name an existing build of its release.
VARIABLES = {"0.4.0": "QFENCE_PREVIOUS_BIN_DIRECTORY", "0.5.0": "QFENCE_0_5_0_BIN_DIRECTORY"}
PROGRAMS = {"0.4.0": ["qfenced", "qfence", "qfence-watchdog", "qfence-simvm", "qfence-blockd"]}
PROGRAMS["0.5.0"] = [*PROGRAMS["0.4.0"], "qfence-lab-watchdog", "qfence-libvirt", "qfence-storage"]


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), capture_output=True, check=True, **options)


def build_programs(directory, release):
    """Returns the directory of the programs. They are not optimized, to build faster."""
    if not os.environ.get("QFENCE_BUILD_PREVIOUS_RELEASE"):
        pytest.skip("the build takes 20 CPU-minutes; set QFENCE_BUILD_PREVIOUS_RELEASE=1, as in CI")
    try:
        archive = run_command("git", "archive", COMMITS[release],
                              cwd=Path(__file__).parents[2]).stdout
    except (OSError, subprocess.CalledProcessError):
        pytest.skip(f"release {release} is not in this checkout; run `git fetch --unshallow`")
    run_command("tar", "--extract", "--directory", directory, input=archive)
    run_command("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja",
                "-DCMAKE_BUILD_TYPE=None")
    run_command("nice", "ninja", "-C", directory / "build", "-j", count_cores(), *PROGRAMS[release])
    return directory / "build" / "bin"


def provide_bin_directory(current_directory, release="0.4.0"):
    """Returns a directory with the PROGRAMS of `release`, and this build's other programs."""
    directory = current_directory.parent / f"release-{release}"
    bin_directory = directory / "bin"
    bin_directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (bin_directory / "qfenced").exists():
            built = Path(os.environ.get(VARIABLES[release]) or
                         build_programs(directory, release))
            if release == "0.4.0":  # It has one watchdog, for hosts and for the lab.
                (bin_directory / "qfence-lab-watchdog").symlink_to(built / "qfence-watchdog")
            for name in reversed(PROGRAMS[release]):
                (bin_directory / name).symlink_to(built / name)
        for path in (*current_directory.iterdir(), current_directory.parent / "lib"):
            link = directory / path.relative_to(current_directory.parent)
            if not link.is_symlink():
                link.symlink_to(path)
    return bin_directory


@contextmanager
def use_release(release):
    """Processes that start in this context run the programs of `release`."""
    directory = provide_bin_directory(Path(os.environ["QFENCE_BIN_DIRECTORY"]), release)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("QFENCE_BIN_DIRECTORY", str(directory))
        yield
