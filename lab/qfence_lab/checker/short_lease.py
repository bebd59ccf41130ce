"""The timers that follow from failover_delay_ms, with the lab's watchdog."""

from typing import NamedTuple

from ..evidence import NS_PER_MS, NS_PER_S

STOP_BUDGET_NS = 6 * NS_PER_S
RENEWAL_GAP_NS = 750 * NS_PER_MS  # From the last renewal to a fault, and from its end to a retry.


class ShortLease(NamedTuple):
    failover_delay_ns: int

    @property
    def length_ns(self) -> int:
        return max(self.failover_delay_ns + 1500 * NS_PER_MS,
                   STOP_BUDGET_NS + max(self.failover_delay_ns // 2, 2 * NS_PER_S))

    @property
    def unpaused_silence_ns(self) -> int:
        """A total silence up to this long pauses no VM."""
        return self.length_ns - STOP_BUDGET_NS - RENEWAL_GAP_NS
