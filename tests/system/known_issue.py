"""Expected failures, for the bugs under "Known issues" in the README.

Only check_promise() fails as expected, so a test whose setup breaks still fails the run.
"""

import os

import pytest

from qfence_lab.live import wait_until


class KnownIssueError(Exception):
    pass


class ViolationError(AssertionError):
    """`violations` has the checker's messages by promise."""

    def __init__(self, directory, violations):
        super().__init__(f"{directory}: {violations}")
        self.violations = violations


mark_slow = pytest.mark.skipif(not os.environ.get("QFENCE_RUN_SLOW_TESTS"),
                               reason="takes over 15 s; set QFENCE_RUN_SLOW_TESTS=1, as in CI")


def mark_known_issue(description):
    return pytest.mark.xfail(raises=KnownIssueError, strict=False, reason=description)


def check_promise(is_kept):
    if not is_kept:
        raise KnownIssueError


def poll_condition(condition, timeout_s):
    """Returns whether condition() becomes true within timeout_s."""
    try:
        return bool(wait_until(condition, timeout_s))
    except TimeoutError:
        return False
