"""P5: a minority refuses all changes."""

from collections.abc import Iterator

from ..evidence import NS_PER_S
from .durability import describe_request
from .history import History

# A majority may have stored an entry just before a cut; its leader applies it within this time.
APPLY_GRACE_NS = 2 * NS_PER_S


def check_minority(history: History) -> Iterator[str]:
    evidence, connectivity = history.evidence, history.connectivity
    for request in evidence.requests:
        if request["result"] == "ok" and connectivity.find_isolation(
                request["via"], request["invoke_ns"], request["complete_ns"]):
            yield f"{describe_request(evidence, request)} was acknowledged in a minority"
    for interval in connectivity.quorum_losses:
        for row in evidence.placements:
            if interval.covers(row.time_ns - APPLY_GRACE_NS, row.time_ns):
                yield (f"revision {row.revision} changed {row.vm} at "
                       f"{evidence.format_time(row.time_ns)}, when no majority was connected")
    for host, leases in evidence.leases.items():
        for lease in leases:
            # The renewal was sent no earlier than one lease before the deadline that it gave.
            sent_ns = min(lease.deadline_ns - history.longest_lease_ns, lease.time_ns)
            if connectivity.find_isolation(host, sent_ns, lease.time_ns):
                yield (f"{host} renewed its lease at {evidence.format_time(lease.time_ns)} "
                       "in a minority")
