"""The violations that the full suite expects, for the bugs under "Known issues" in the README.

A run with one still fails. The suite accepts that run only if it has no other violation.
"""

import re

# By the bug's name in journal/: the check, and a pattern for its whole message.
_PATTERNS = {
    "known-B1": ("true_reports", r"vm\d was reported as running .*; a majority had just returned"),
    "known-C5": ("no_collateral_damage", r"h\d was reset at [\d.]+ s, with unsent NFS writes"),
    "known-D6": ("P3", r".*; late only through the NFS server's lease"),
    "testbed-6": ("scenario", r"the fence missed the write of a session that LIO is closing"),
    "testbed-3": ("scenario", r"h\d needed a drain to regain a fenced logical unit"),
}


def find_known_issues(violations: dict[str, list[str]]) -> list[str]:
    """Returns the names of the bugs that explain all `violations`, or none if one is unknown."""
    names = {next((name for name, (expected_check, pattern) in _PATTERNS.items()
                   if check == expected_check and re.fullmatch(pattern, message)), "")
             for check, messages in violations.items() for message in messages}
    return [] if "" in names else sorted(names)
