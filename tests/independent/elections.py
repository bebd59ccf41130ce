"""A leader that reaches a majority keeps its term, whatever happens to relays and other hosts."""

from itertools import pairwise

from .evidence import SECOND_NS

ELECTION_NS = 8 * SECOND_NS  # From the end of a fault to the last election that it explains.


def check_election_causes(evidence, timeline):
    for old, new in pairwise(row for row in evidence.host_events if row["event"] == "elected"):
        leader, interval = old["host"], (new["time_ns"] - ELECTION_NS, new["time_ns"])
        if (evidence.start_ns < new["time_ns"] < evidence.end_ns and leader != "witness"
                and timeline.must_reach_majority([leader], *interval)
                and not timeline.is_delayed(leader, *interval)):
            yield (f"no fault explains that {new['host']} replaced the leader {leader} at "
                   f"{evidence.format_time(new['time_ns'])}")
