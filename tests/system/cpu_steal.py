"""The known issue of a machine whose hypervisor preempts its cores (journal/bugs/bug-ci-7.md)."""

import re
from contextlib import contextmanager
from pathlib import Path

from known_issue import KnownIssueError, ViolationError

MIN_STEAL_FRACTION = 0.1
LATE_STOP_PATTERN = (r"no fault explains reset of .*: (the watchdog died or its timer fired"
                     r"|a VM was not verified to have stopped within the stop budget)")


def read_cpu_ticks():
    """Returns the ticks that this machine has used, and those that its hypervisor has withheld."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, steal


@contextmanager
def expect_late_stops_under_cpu_steal():
    """Raises KnownIssueError if CPU steal was measured, and late stops are the only violation."""
    start_ticks = read_cpu_ticks()
    try:
        yield
    except ViolationError as error:
        used_ticks, steal_ticks = (end - start for start, end in zip(start_ticks, read_cpu_ticks()))
        steal_fraction = steal_ticks / (used_ticks + steal_ticks)
        print(f"steal_fraction={steal_fraction:.2f}")
        if (steal_fraction >= MIN_STEAL_FRACTION and set(error.violations) == {"no-cascade"} and
                all(re.fullmatch(LATE_STOP_PATTERN, message)
                    for message in error.violations["no-cascade"])):
            raise KnownIssueError from error
        raise
