"""The CPU priorities of an oversubscribed lab; see journal/large-lab.md."""

from typing import NamedTuple


class Priority(NamedTuple):
    nice_increment: int
    may_raise: bool = True  # If the user's privileges permit it.

    def list_launcher_options(self) -> list[str]:
        options = ["-n", str(self.nice_increment)] if self.nice_increment else []
        return options if self.may_raise else [*options, "-f"]


# The lab itself and the proxies. One proxy thread serves dozens of lease threads, which answer a
# delay with more traffic, so none of those may outrank it.
DEFAULT_PRIORITY = Priority(0)
BLOCK_SERVICE_PRIORITY = Priority(5)
DAEMON_PRIORITY = Priority(10, may_raise=False)
WATCHDOG_PRIORITY = Priority(10)  # Its VMs inherit the nice value.
