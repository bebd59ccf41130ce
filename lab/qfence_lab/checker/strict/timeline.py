"""When each voter certainly reached a majority: the bound on what the cluster must do.

Each fault applies for its outer interval. Sets of voters are bit masks.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from ...evidence import NS_PER_MS, NS_PER_S
from ...writer_log import NEVER_NS
from ..history import History
from ..short_lease import RENEWAL_GAP_NS, STOP_BUDGET_NS
from .conditions import Condition, list_conditions

# Connected for this long, a restarted voter has caught up. It includes an election.
CATCH_UP_NS = 3 * NS_PER_S
MAX_SEGMENT_NS = NS_PER_S // 4
SETTLE_NS = 8 * NS_PER_S  # After the last fault and one lease, recovery has finished.
STALL_GRACE_NS = 25 * NS_PER_S  # After it regains a majority, a voter suspects nobody.
# lease: (blackout, one-way delay) that must fence nobody.
TOLERANCES_NS = {8 * NS_PER_S: (6 * NS_PER_S, 1.5 * NS_PER_S),
                 45 * NS_PER_S: (38 * NS_PER_S, 5 * NS_PER_S)}
CONVERGED_DELAY_LIMIT_NS = 1.5 * NS_PER_S  # One way, on the cluster network and the storage.
SLOT_RECONNECTION_NS = 2 * NS_PER_S  # A slot writer replaces a stalled connection within this time.
INJECTION_SLACK_NS = NS_PER_S // 10  # By which an outer interval may exceed its for_s.


class Segment(NamedTuple):
    begin_ns: int
    end_ns: int
    connected: int
    running: int
    delays_ns: dict[int, int]  # By voter index.


def list_indexes(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def get_cold_quorum_size(voter_count: int) -> int:
    majority = voter_count // 2 + 1
    return min(voter_count, max(math.ceil(voter_count * 2 / 3), voter_count - majority + 2))


def select_segments(segments: list[Segment], begin_ns: int, end_ns: int) -> list[Segment]:
    first, last = (bisect_right(segments, time_ns, key=lambda segment: segment.begin_ns)
                   for time_ns in (begin_ns, end_ns))
    return segments[max(first - 1, 0):last]


class Timeline:
    def __init__(self, history: History) -> None:
        self._history = history
        self._evidence = evidence = history.evidence
        self._indexes = {name: index for index, name in enumerate(evidence.voters)}
        self._majority = len(evidence.voters) // 2 + 1
        self.conditions = list(list_conditions(evidence))
        self._segments = list(self._compute_segments())

    @property
    def _is_kill_mode(self) -> bool:
        return bool(self._evidence.inventory.get("settings", {}).get("on_lease_loss") == "kill")

    def may_reach_majority(self, hosts: Iterable[str], begin_ns: int, end_ns: int) -> bool:
        # A delayed packet is still delivered after a cut.
        begin_ns -= 2 * self.get_max_delay_ns(begin_ns - NS_PER_S, end_ns)
        skew_ns = self._history.clock_skew_ns
        return not all(self._history.connectivity.was_always_isolated(
            host, begin_ns - skew_ns, end_ns + skew_ns) for host in hosts)

    def must_reach_majority(self, hosts: Iterable[str], begin_ns: int, end_ns: int) -> bool:
        """Whether at each instant one of `hosts` directly reached a caught-up majority."""
        mask = self._get_mask(hosts)
        return all(segment.connected & mask
                   for segment in select_segments(self._segments, begin_ns, end_ns))

    def is_healthy(self, host: str, begin_ns: int, end_ns: int) -> bool:
        """Whether `host` reached a majority throughout, and had no fault of its own."""
        return (self.must_reach_majority([host], begin_ns, end_ns)
                and not self.select_conditions(host, begin_ns, end_ns))

    def must_be_running(self, host: str, begin_ns: int, end_ns: int) -> bool:
        return all(segment.running >> self._indexes[host] & 1
                   for segment in select_segments(self._segments, begin_ns, end_ns))

    def is_delayed(self, host: str, begin_ns: int, end_ns: int) -> bool:
        """Whether at some instant each majority of `host` had a congested link."""
        return any(self._indexes[host] in segment.delays_ns
                   for segment in select_segments(self._segments, begin_ns, end_ns))

    def get_max_delay_ns(self, begin_ns: int, end_ns: int) -> int:
        return max((delay_ns for segment in select_segments(self._segments, begin_ns, end_ns)
                    for delay_ns in segment.delays_ns.values()), default=0)

    def select_conditions(self, host: str, begin_ns: int, end_ns: int) -> list[Condition]:
        return [condition for condition in self.conditions
                if condition.row["begin_ns"] <= end_ns
                and condition.end_row["applied_ns"] >= begin_ns and host in condition.hosts]

    def was_storage_cut(self, host: str, begin_ns: int, end_ns: int) -> bool:
        return any(condition.row.get("storage")
                   for condition in self.select_conditions(host, begin_ns, end_ns))

    def may_lose_lease(self, host: str, begin_ns: int, end_ns: int,
                       is_freeze: bool = False) -> bool:
        """Whether the faults within the interval exceed what a lease must tolerate: without a
        freeze if `is_freeze`, and otherwise without the end of its incarnation."""
        lease_ns = self._history.longest_lease_ns
        blackout_limit_ns, delay_limit_ns = TOLERANCES_NS.get(
            lease_ns, (lease_ns * 0.7, lease_ns / 9))
        conditions = self.select_conditions(host, begin_ns, end_ns)
        own_faults = [condition for condition in conditions
                      if condition.target in ("host", "watchdog") and condition.action != "reset"]
        if any(condition.action == "crash" for condition in own_faults):
            return True
        pauses = [condition.get_outer_interval() for condition in own_faults]
        short_lease = None if self._is_kill_mode else self._history.short_lease
        if not short_lease:
            return self._exceeds_limits(host, begin_ns, end_ns, pauses, blackout_limit_ns,
                                        delay_limit_ns)
        # The short lease's limits apply only around a fault that can prevent a slot's write.
        for condition in conditions:
            first_ns, last_ns = condition.get_outer_interval()
            is_pause = condition in own_faults
            if not is_pause and not self._coincides_with_network_fault(host, condition):
                continue
            if self._exceeds_limits(
                    host, max(begin_ns, first_ns - short_lease.length_ns),
                    min(end_ns, last_ns + short_lease.length_ns), pauses,
                    short_lease.unpaused_silence_ns if is_freeze or is_pause
                    else short_lease.failover_delay_ns, CONVERGED_DELAY_LIMIT_NS):
                return True
        # The long lease has at least the short one's stop budget.
        blackout_limit_ns = min(blackout_limit_ns, lease_ns - STOP_BUDGET_NS - RENEWAL_GAP_NS)
        return self._exceeds_limits(host, begin_ns, end_ns, pauses, blackout_limit_ns,
                                    delay_limit_ns)

    def _exceeds_limits(self, host: str, begin_ns: int, end_ns: int, pauses: list[tuple[int, int]],
                        blackout_limit_ns: float, delay_limit_ns: float) -> bool:
        index = self._indexes[host]
        cut_ns = delay_ns = 0
        for segment in select_segments(self._segments, begin_ns, end_ns):
            delay_ns = max(delay_ns, segment.delays_ns.get(index, 0))
            if not segment.connected >> index & 1 or any(
                    first_ns <= segment.begin_ns < last_ns for first_ns, last_ns in pauses):
                cut_ns += min(segment.end_ns, end_ns) - max(segment.begin_ns, begin_ns)
        # A cut also costs the round trip before it and the one after it.
        return delay_ns > delay_limit_ns or (
            cut_ns > 0 and cut_ns + 4 * delay_ns > blackout_limit_ns + INJECTION_SLACK_NS)

    def _coincides_with_network_fault(self, host: str, condition: Condition) -> bool:
        """Whether `condition` affects the storage of `host` while its renewals can be late."""
        first_ns, last_ns = condition.get_outer_interval()
        interval = first_ns, last_ns + SLOT_RECONNECTION_NS
        return bool(condition.row.get("storage") or condition.row.get("includes_storage")) and (
            self.is_delayed(host, *interval) or not self.must_reach_majority([host], *interval))

    def get_grace_end_ns(self, time_ns: int) -> int:
        """Returns when a majority of the voters must have ended the grace periods that began by
        `time_ns`, or 0. A period also ends for each host that is heard again."""
        if self._is_kill_mode:
            return 0
        end_times_ns = [0] * len(self._indexes)
        for segment in select_segments(self._segments, time_ns - STALL_GRACE_NS, time_ns):
            for index in self._indexes.values():
                if not segment.connected >> index & 1:
                    end_times_ns[index] = min(segment.end_ns, time_ns) + STALL_GRACE_NS
        return sorted(end_times_ns)[self._majority - 1]

    def is_settled(self) -> bool:
        """Whether the run ends with a quorum, and long enough after the last fault."""
        evidence = self._evidence
        begin_ns = evidence.end_ns - self._history.longest_lease_ns - SETTLE_NS
        quorum_interval = begin_ns + CATCH_UP_NS, evidence.end_ns
        if self.get_grace_end_ns(quorum_interval[0]) > evidence.end_ns - SETTLE_NS and not all(
                self.must_reach_majority([host], *quorum_interval)
                or self._is_fenced(host, evidence.end_ns - SETTLE_NS) for host in evidence.hosts):
            return False
        return self.must_reach_majority(evidence.hosts, *quorum_interval) and not any(
            row["applied_ns"] > begin_ns for condition in self.conditions
            for row in (condition.row, condition.end_row) if "event_index" in row)

    def _is_fenced(self, host: str, time_ns: int) -> bool:
        events = [row["event"] for row in self._history.events_by_host[host]
                  if row["event"] in ("joined", "fenced") and row["time_ns"] < time_ns]
        return events[-1:] == ["fenced"]

    def _get_mask(self, names: Iterable[str]) -> int:
        return sum(1 << self._indexes[name] for name in set(names))

    def _split_time(self) -> Iterator[tuple[int, int, list[Condition]]]:
        """Yields (begin_ns, end_ns, conditions in force)."""
        intervals = [(*condition.get_outer_interval(), condition) for condition in self.conditions]
        ticks_ns = range(self._evidence.start_ns, self._evidence.end_ns, MAX_SEGMENT_NS)
        times_ns = sorted({0, NEVER_NS, *ticks_ns,
                           *(time_ns for interval in intervals for time_ns in interval[:2])})
        for begin_ns, end_ns in zip(times_ns, times_ns[1:]):
            yield begin_ns, end_ns, [condition for first_ns, last_ns, condition in intervals
                                     if first_ns <= begin_ns < last_ns]

    def _compute_links(self, conditions: list[Condition]) -> tuple[int, list[int], list[int]]:
        """Returns the running daemons, and for each voter its receivers and its senders."""
        running = everyone = self._get_mask(self._indexes)
        cuts = []
        for condition in conditions:
            hosts = self._get_mask(condition.hosts)
            if condition.action == "blackout":
                cuts += [(hosts, everyone), (everyone, hosts)]
            elif condition.action == "partition":
                peers = self._get_mask(condition.row.get("peers", self._indexes)) & ~hosts
                cuts += [(hosts, peers), (peers, 0 if condition.row.get("one_way") else hosts)]
            elif condition.target and (condition.action, condition.target) != ("pause", "watchdog"):
                running &= ~hosts
        receivers = [running * (running >> index & 1) for index in self._indexes.values()]
        senders = receivers.copy()
        for sources, destinations in cuts:
            for index in list_indexes(sources):
                receivers[index] &= ~destinations | 1 << index
            for index in list_indexes(destinations):
                senders[index] &= ~sources | 1 << index
        return running, receivers, senders

    def _compute_segments(self) -> Iterator[Segment]:
        cold_quorum = get_cold_quorum_size(len(self._indexes))
        catch_up_ns: dict[int, int] = {}  # The connected time that each restarted voter needs.
        unverified = wiped = 0
        for begin_ns, end_ns, conditions in self._split_time():
            running, receivers, senders = self._compute_links(conditions)
            peers = [outgoing & incoming for outgoing, incoming in zip(receivers, senders)]
            for condition in conditions:
                if condition.action in ("crash", "reset"):
                    index = self._indexes[condition.hosts[0]]
                    catch_up_ns[index] = CATCH_UP_NS
                    wiped |= (condition.end_row.get("disk", "keep") != "keep") << index
                    unverified |= wiped | (condition.target != "daemon") << index
            recovering = sum(1 << index for index in catch_up_ns)
            unverified &= recovering
            wiped &= recovering
            grantors = [mask & ~recovering for mask in peers]
            connected = sum(1 << index for index, mask in enumerate(grantors)
                            if mask.bit_count() >= self._majority) & ~recovering
            delays_ns = self._compute_delays(conditions, grantors)
            yield Segment(begin_ns, end_ns, connected, running, delays_ns)
            for index in list(catch_up_ns):
                if ((peers[index] & ~unverified).bit_count() < self._majority
                        and (peers[index] & ~wiped).bit_count() < cold_quorum):
                    catch_up_ns[index] = CATCH_UP_NS
                elif catch_up_ns[index] + 8 * delays_ns.get(index, 0) > end_ns - begin_ns:
                    catch_up_ns[index] -= end_ns - begin_ns
                else:
                    del catch_up_ns[index]

    def _compute_delays(self, conditions: list[Condition], grantors: list[int]) -> dict[int, int]:
        """Returns the one-way delay of each voter whose every majority has a congested link."""
        congested = 0
        delays = []
        for condition in conditions:
            if condition.action in ("degrade", "saturate"):
                row, hosts = condition.row, self._get_mask(condition.hosts)
                congested |= hosts
                # A full queue delays one direction of a round trip.
                delays.append((hosts, row.get("delay_ms", 0) + row.get("jitter_ms", 0)
                               + row.get("buffer_ms", 0) // 2))
        delays_ns = {}
        for index, mask in enumerate(grantors):
            needs_congested_peer = (mask & ~congested).bit_count() < self._majority
            path = 1 << index | (mask if needs_congested_peer else 0)
            if path & congested:
                delays_ns[index] = NS_PER_MS * sum(
                    delay_ms for hosts, delay_ms in delays if hosts & path)
        return delays_ns
