"""Builds the earlier releases, so that no compiler runs beside a cluster of the upgrade tests."""

import os
from pathlib import Path

import pytest

from previous_release import COMMITS, provide_bin_directory, run_command


@pytest.mark.parametrize("release", COMMITS)
@pytest.mark.cpu_bound
@pytest.mark.long
def test_commit_builds_the_named_release(release):
    directory = provide_bin_directory(Path(os.environ["QFENCE_BIN_DIRECTORY"]), release)
    assert release in run_command(directory / "qfenced", "--version", text=True).stdout
