"""Files of Debian packages whose installation would add a kernel or start a server."""

import fcntl
import subprocess
import tempfile
from pathlib import Path

import pytest

from qfence_lab.processes import get_program_path


def download_files(package, patterns, output_directory):
    with tempfile.TemporaryDirectory(dir=output_directory) as directory:
        subprocess.run(["apt-get", "download", package], check=True, cwd=directory)
        subprocess.run(["sh", "-c", 'dpkg-deb --fsys-tarfile *.deb | tar -x --wildcards "$@"', "sh",
                        *patterns.values()], check=True, cwd=directory)
        for name, pattern in patterns.items():
            next(Path(directory).rglob(pattern)).rename(output_directory / name)


def unpack_files(package, patterns):
    """Returns a directory in the build directory with some files of `package`.

    `patterns` maps each file's name there to a pattern for its path in the package.
    """
    directory = get_program_path("qfence").parents[1] / "unpacked" / package
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            if not all((directory / name).exists() for name in patterns):
                download_files(package, patterns, directory)
        except subprocess.CalledProcessError as error:
            pytest.fail(f"cannot download the package {package}: {error} Run apt-get update, or "
                        f"copy {', '.join(patterns)} to {directory}")
    return directory


def run_promtool(*arguments, input_text=None):
    """Asserts that promtool succeeds, and returns its output."""
    program = unpack_files("prometheus", {"promtool": "*/bin/promtool"}) / "promtool"
    result = subprocess.run([program, *arguments], input=input_text, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert result.returncode == 0, result.stdout
    return result.stdout
