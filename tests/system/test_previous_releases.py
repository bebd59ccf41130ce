"""Builds the previous release, so that no compiler runs beside a cluster of the upgrade tests."""

import pytest

from direct_cluster import run_program
from previous_release import RELEASE, use_previous_release


@pytest.mark.cpu_bound
@pytest.mark.long
def test_commit_builds_the_named_release():
    with use_previous_release():
        assert run_program("qfenced", "--version").stdout.strip() == RELEASE
