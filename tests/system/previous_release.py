"""The programs of the previous release, from which a live upgrade works.

As a script, builds them from the git history unless they exist, and prints their directory.
"""

import fcntl
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

RELEASE = "0.6.0"
COMMIT = "ca6f95ab"
PROGRAMS = ["qfenced", "qfence", "qfence-watchdog", "qfence-lab-watchdog", "qfence-simvm",
            "qfence-blockd", "qfence-libvirt", "qfence-storage", "qfence-rbd"]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "qfence", COMMIT)
RELEASED_BIN_DIRECTORY = Path(os.environ.get("QFENCE_0_6_0_BIN_DIRECTORY")
                              or CACHE_DIRECTORY / "bin").absolute()


@contextmanager
def lock_directory(directory):
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield lock


def build_programs():
    """The programs are not optimized, to build faster. Their directory appears atomically, and
    nothing of an interrupted build is reused."""
    with lock_directory(CACHE_DIRECTORY) as lock:
        if RELEASED_BIN_DIRECTORY.exists():
            return
        if RELEASED_BIN_DIRECTORY.parent != CACHE_DIRECTORY:
            raise FileNotFoundError(f"QFENCE_0_6_0_BIN_DIRECTORY={RELEASED_BIN_DIRECTORY}")
        source_directory = CACHE_DIRECTORY / "source"
        shutil.rmtree(source_directory, ignore_errors=True)
        source_directory.mkdir()
        job_count = os.environ.get("QFENCE_JOBS") or str(len(os.sched_getaffinity(0)))
        for command in (
                ["git", "-C", Path(__file__).resolve().parents[2], "archive", COMMIT,
                 "--output", source_directory / "source.tar"],
                ["tar", "--extract", "--file", "source.tar"],
                ["cmake", "-B", "build", "-G", "Ninja", "-DCMAKE_BUILD_TYPE=None"],
                ["nice", "ninja", "--quiet", "-C", "build", "-j", job_count, *PROGRAMS]):
            # A build that outlives this process keeps the lock.
            subprocess.run(command, cwd=source_directory, check=True, stdout=2,
                           pass_fds=[lock.fileno()])
        os.sync()
        (source_directory / "build" / "bin").rename(RELEASED_BIN_DIRECTORY)
        shutil.rmtree(source_directory)


def provide_bin_directory(current_directory):
    """Returns a directory with the released PROGRAMS, and this build's other programs."""
    if not RELEASED_BIN_DIRECTORY.exists():
        if not os.environ.get("QFENCE_BUILD_PREVIOUS_RELEASE"):
            pytest.skip(f"release {RELEASE} is not built; run {__file__}, or set "
                        "QFENCE_BUILD_PREVIOUS_RELEASE=1")
        build_programs()
    directory = current_directory.parent / f"release-{RELEASE}"
    targets = {directory / "bin" / path.name: path for path in current_directory.iterdir()}
    targets |= {directory / "bin" / name: RELEASED_BIN_DIRECTORY / name for name in PROGRAMS}
    targets[directory / "bin/qfence-blockd"] = Path(__file__).resolve().with_name("previous_blockd")
    targets[directory / "bin/qfence-blockd-released"] = RELEASED_BIN_DIRECTORY / "qfence-blockd"
    targets[directory / "lib"] = current_directory.parent / "lib"
    with lock_directory(directory):
        (directory / "bin").mkdir(exist_ok=True)
        for link, target in targets.items():
            if not link.is_symlink() or link.readlink() != target:
                link.unlink(missing_ok=True)
                link.symlink_to(target)
    return directory / "bin"


@contextmanager
def use_previous_release():
    """Processes that start in this context run the released programs."""
    directory = provide_bin_directory(Path(os.environ["QFENCE_BIN_DIRECTORY"]))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("QFENCE_BIN_DIRECTORY", str(directory))
        yield


if __name__ == "__main__":
    build_programs()
    print(RELEASED_BIN_DIRECTORY)
