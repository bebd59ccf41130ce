"""What the injected faults imply about each voter's connectivity over time.

Sets of voters are bit masks. The best case applies each fault for its inner interval, and bounds
what the cluster may do. The worst case uses the outer interval, and bounds what it must do.
"""

import math
from bisect import bisect_right
from collections import namedtuple
from functools import reduce
from operator import or_

from .conditions import Condition, list_conditions
from .evidence import MILLISECOND_NS, SECOND_NS

# Connected for this long, a restarted voter has caught up. It includes an election.
CATCH_UP_NS = 3 * SECOND_NS
MAX_SEGMENT_NS = SECOND_NS // 4
SETTLE_NS = 8 * SECOND_NS  # After the last fault and one lease, recovery has finished.
STALL_GRACE_NS = 25 * SECOND_NS  # After it regains a majority, a voter suspects nobody.
# lease: (blackout, one-way delay) that must fence nobody.
TOLERANCES_NS = {8 * SECOND_NS: (6 * SECOND_NS, 1.5 * SECOND_NS),
                 45 * SECOND_NS: (38 * SECOND_NS, 5 * SECOND_NS)}
INJECTION_SLACK_NS = SECOND_NS // 10  # By which an outer interval may exceed its for_s.

BestCase = namedtuple("BestCase", "begin_ns end_ns connected links")
WorstCase = namedtuple("WorstCase", "begin_ns end_ns connected running delays_ns")


def list_indexes(mask):
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def get_cold_quorum_size(voter_count):
    majority = voter_count // 2 + 1
    return min(voter_count, max(math.ceil(voter_count * 2 / 3), voter_count - majority + 2))


def find_reachable(origin_index, neighbors):
    reached = frontier = 1 << origin_index
    while frontier:
        previous = reached
        for index in list_indexes(frontier):
            reached |= neighbors[index]
        frontier = reached & ~previous
    return reached


def select_segments(segments, begin_ns, end_ns):
    first, last = (bisect_right(segments, time_ns, key=lambda segment: segment.begin_ns)
                   for time_ns in (begin_ns, end_ns))
    return segments[max(first - 1, 0):last]


class Timeline:
    def __init__(self, evidence):
        self._evidence = evidence
        self._indexes = {name: index for index, name in enumerate(evidence.voters)}
        self._majority = len(evidence.voters) // 2 + 1
        self.conditions = list(list_conditions(evidence))
        self._best_case = list(self._compute_best_case())
        self._worst_case = list(self._compute_worst_case())

    def may_reach_majority(self, hosts, begin_ns, end_ns):
        """Whether one of `hosts` could exchange messages with a majority, also through relays."""
        mask = self._get_mask(hosts)
        # A delayed packet is still delivered after a cut.
        begin_ns -= 2 * self.get_max_delay_ns(begin_ns - SECOND_NS, end_ns)
        begin_ns -= self._evidence.tolerance_ns
        end_ns += self._evidence.tolerance_ns
        segments = select_segments(self._best_case, begin_ns, end_ns)
        is_connected = any(segment.connected & mask for segment in segments)
        if is_connected or len(segments) == 1:
            return is_connected
        # A majority can also be reached one voter at a time.
        links = [[reduce(or_, masks) for masks in zip(*direction)]
                 for direction in zip(*(segment.links for segment in segments))]
        return bool(self._find_connected_majority(*links) & mask)

    def may_deliver_after_pause(self, host, send_ns, end_ns):
        """Whether TCP could deliver what `host` sent between `send_ns` and its next pause."""
        for first_ns, last_ns, conditions in self._split_time(Condition.get_inner_interval):
            if first_ns <= end_ns and last_ns > send_ns:
                _, *links = self._compute_links(
                    condition for condition in conditions if condition.row["applied_ns"] <= send_ns
                    or (condition.action, condition.hosts) != ("pause", [host]))
                if self._find_connected_majority(*links) & self._get_mask([host]):
                    return True
        return False

    def must_reach_majority(self, hosts, begin_ns, end_ns):
        """Whether at each instant one of `hosts` directly reached a caught-up majority."""
        mask = self._get_mask(hosts)
        return all(segment.connected & mask
                   for segment in select_segments(self._worst_case, begin_ns, end_ns))

    def must_be_running(self, host, begin_ns, end_ns):
        return all(segment.running >> self._indexes[host] & 1
                   for segment in select_segments(self._worst_case, begin_ns, end_ns))

    def is_delayed(self, host, begin_ns, end_ns):
        """Whether at some instant each majority of `host` had a congested link."""
        return any(self._indexes[host] in segment.delays_ns
                   for segment in select_segments(self._worst_case, begin_ns, end_ns))

    def get_max_delay_ns(self, begin_ns, end_ns):
        return max((delay_ns for segment in select_segments(self._worst_case, begin_ns, end_ns)
                    for delay_ns in segment.delays_ns.values()), default=0)

    def select_conditions(self, host, begin_ns, end_ns):
        return [condition for condition in self.conditions
                if condition.row["begin_ns"] <= end_ns
                and condition.end_row["applied_ns"] >= begin_ns and host in condition.hosts]

    def was_storage_cut(self, host, begin_ns, end_ns):
        return any(condition.row.get("storage")
                   for condition in self.select_conditions(host, begin_ns, end_ns))

    def may_lose_lease(self, host, begin_ns, end_ns):
        """Whether the faults within the interval exceed what a lease must tolerate."""
        lease_ns = self._evidence.lease_ns
        blackout_limit_ns, delay_limit_ns = TOLERANCES_NS.get(
            lease_ns, (lease_ns * 0.7, lease_ns / 9))
        own_faults = [condition for condition in self.select_conditions(host, begin_ns, end_ns)
                      if condition.target in ("host", "watchdog") and condition.action != "reset"]
        if any(condition.action == "crash" for condition in own_faults):
            return True
        pauses = [condition.get_outer_interval() for condition in own_faults]
        index = self._indexes[host]
        cut_ns = delay_ns = 0
        for segment in select_segments(self._worst_case, begin_ns, end_ns):
            delay_ns = max(delay_ns, segment.delays_ns.get(index, 0))
            if not segment.connected >> index & 1 or any(
                    first_ns <= segment.begin_ns < last_ns for first_ns, last_ns in pauses):
                cut_ns += min(segment.end_ns, end_ns) - max(segment.begin_ns, begin_ns)
        # A cut also costs the round trip before it and the one after it.
        return delay_ns > delay_limit_ns or (
            cut_ns > 0 and cut_ns + 4 * delay_ns > blackout_limit_ns + INJECTION_SLACK_NS)

    def get_grace_end_ns(self, time_ns):
        """Returns when a majority of the voters must have ended the grace periods that began by
        `time_ns`, or 0. A period also ends for each host that is heard again."""
        if not self._evidence.pauses_on_lease_loss:
            return 0
        end_times_ns = [0] * len(self._indexes)
        for segment in select_segments(self._worst_case, time_ns - STALL_GRACE_NS, time_ns):
            for index in self._indexes.values():
                if not segment.connected >> index & 1:
                    end_times_ns[index] = min(segment.end_ns, time_ns) + STALL_GRACE_NS
        return sorted(end_times_ns)[self._majority - 1]

    def is_settled(self):
        """Whether the run ends with a quorum, and long enough after the last fault."""
        evidence = self._evidence
        begin_ns = evidence.end_ns - evidence.lease_ns - SETTLE_NS
        quorum_interval = begin_ns + CATCH_UP_NS, evidence.end_ns
        if self.get_grace_end_ns(quorum_interval[0]) > evidence.end_ns - SETTLE_NS and not all(
                self.must_reach_majority([host], *quorum_interval)
                or self._is_fenced(host, evidence.end_ns - SETTLE_NS) for host in evidence.hosts):
            return False
        return self.must_reach_majority(evidence.hosts, *quorum_interval) and not any(
            row["applied_ns"] > begin_ns for condition in self.conditions
            for row in (condition.row, condition.end_row) if "event_index" in row)

    def _is_fenced(self, host, time_ns):
        events = [row["event"] for row in self._evidence.events_by_host[host]
                  if row["event"] in ("joined", "fenced") and row["time_ns"] < time_ns]
        return events[-1:] == ["fenced"]

    def _get_mask(self, names):
        return sum(1 << self._indexes[name] for name in set(names))

    def _split_time(self, get_interval, extra_times_ns=()):
        """Yields (begin_ns, end_ns, conditions in force)."""
        intervals = [(*get_interval(condition), condition) for condition in self.conditions]
        times_ns = sorted({0, math.inf, *extra_times_ns,
                           *(time_ns for interval in intervals for time_ns in interval[:2])})
        for begin_ns, end_ns in zip(times_ns, times_ns[1:]):
            yield begin_ns, end_ns, [condition for first_ns, last_ns, condition in intervals
                                     if first_ns <= begin_ns < last_ns]

    def _compute_links(self, conditions):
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

    def _find_connected_majority(self, receivers, senders):
        unvisited = reduce(or_, receivers)
        while unvisited:
            index = unvisited.bit_length() - 1
            component = find_reachable(index, receivers) & find_reachable(index, senders)
            if component.bit_count() >= self._majority:
                return component
            unvisited &= ~component
        return 0

    def _compute_best_case(self):
        for begin_ns, end_ns, conditions in self._split_time(Condition.get_inner_interval):
            _, *links = self._compute_links(conditions)
            yield BestCase(begin_ns, end_ns, self._find_connected_majority(*links), links)

    def _compute_worst_case(self):
        ticks_ns = range(self._evidence.start_ns, self._evidence.end_ns, MAX_SEGMENT_NS)
        cold_quorum = get_cold_quorum_size(len(self._indexes))
        catch_up_ns = {}  # For each restarted voter, the connected time that it still needs.
        unverified = wiped = 0
        for begin_ns, end_ns, conditions in self._split_time(
                Condition.get_outer_interval, ticks_ns):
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
            yield WorstCase(begin_ns, end_ns, connected, running, delays_ns)
            for index in list(catch_up_ns):
                if ((peers[index] & ~unverified).bit_count() < self._majority
                        and (peers[index] & ~wiped).bit_count() < cold_quorum):
                    catch_up_ns[index] = CATCH_UP_NS
                elif catch_up_ns[index] + 8 * delays_ns.get(index, 0) > end_ns - begin_ns:
                    catch_up_ns[index] -= end_ns - begin_ns
                else:
                    del catch_up_ns[index]

    def _compute_delays(self, conditions, grantors):
        """Returns the one-way delay of each voter whose every majority has a congested link."""
        congested = 0
        delays = []
        for condition in conditions:
            if condition.action in ("degrade", "saturate"):
                row, hosts = condition.row, self._get_mask(condition.hosts)
                congested |= hosts
                # A full queue delays one direction of a round trip.
                delays.append((hosts, row.get("delay_ms", 0) + row.get("jitter_ms", 0)
                               + row.get("buffer_ms", 0) / 2))
        delays_ns = {}
        for index, mask in enumerate(grantors):
            needs_congested_peer = (mask & ~congested).bit_count() < self._majority
            path = 1 << index | (mask if needs_congested_peer else 0)
            if path & congested:
                delays_ns[index] = MILLISECOND_NS * sum(
                    delay_ms for hosts, delay_ms in delays if hosts & path)
        return delays_ns
