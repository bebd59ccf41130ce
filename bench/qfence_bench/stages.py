"""Breaks the overhead of a recovery into stages, and compares each with its floor."""

from collections import defaultdict
from collections.abc import Iterator

from qfence_lab.checker.history import History
from qfence_lab.checker.outages import find_outages
from qfence_lab.evidence import NS_PER_MS, Evidence
from qfence_lab.percentiles import compute_percentiles

from .floors import measure_datagram_ms, measure_launch_ms, measure_sync_ms
from .trial import Measurement

FENCE_MARGIN_MS = 500
AFTER_MARGIN = "from the end of the margin to the first write"


def measure_stages(evidence: Evidence) -> Iterator[Measurement]:
    durations_ms = _collect_durations(evidence)
    voter_count = len(evidence.hosts) + evidence.inventory["witness"]
    survivor_count = voter_count - len(evidence.get_fenced_hosts())
    datagram_ms = measure_datagram_ms()
    launch_ms = measure_launch_ms(evidence.directory, len(durations_ms[AFTER_MARGIN]),
                                  evidence.inventory["shard_count"])
    floors_ms = {
        "fence margin and proof": FENCE_MARGIN_MS,
        "commit": survivor_count * datagram_ms + measure_sync_ms(
            evidence.directory, survivor_count, voter_count // 2 + 1),
        "fan-out and launch queue": survivor_count * datagram_ms,
        "process launch": measure_launch_ms(evidence.directory, 1, 1, "open"),
        "disk open": measure_sync_ms(evidence.directory, 1, 1),
        "first write": 3 * datagram_ms,
    }
    after_margin_ms = durations_ms.pop(AFTER_MARGIN)
    for name, samples in durations_ms.items():
        if percentiles := compute_percentiles(samples):
            yield Measurement(f"stage p99: {name}", percentiles["p99"], "ms",
                              floor=floors_ms.get(name, 0))
    yield Measurement(f"{AFTER_MARGIN}, max", max(after_margin_ms), "ms", 2 * launch_ms, launch_ms)
    # The overhead of a fault right after a renewal: the worst phase.
    yield Measurement("overhead from the last renewal, p99",
                      FENCE_MARGIN_MS + (compute_percentiles(after_margin_ms) or {})["p99"], "ms")


def _collect_durations(evidence: Evidence) -> dict[str, list[float]]:
    """Returns each stage's share of each VM's critical path. One VM's shares sum to its overhead.

    A stage that finishes during an earlier one, as the election normally does, counts as 0.
    """
    history = History(evidence)
    stage_times_ns = {(row["stage"], row.get("vm") or row.get("host"), row.get("epoch") or 0):
                      row["time_ns"] for row in reversed(evidence.stages)}
    start_times_ns = {(row.vm, row.epoch): row.time_ns for row in reversed(evidence.placements)}
    elected_ns = min((row["time_ns"] for row in evidence.get_host_events("elected")), default=0)
    durations_ms = defaultdict(list)
    for outage in find_outages(history):
        if not (new := outage.new):
            continue
        host, write_ns = outage.old.host, new.write_times_ns[0]
        margin_end_ns = outage.deadline_ns + FENCE_MARGIN_MS * NS_PER_MS
        end_times_ns = {
            "election": elected_ns,
            "revocation": min(history.get_event_times(host, "revoked"), default=0),
            "fence margin and proof": stage_times_ns.get(("fence_proposed", host, 0), 0),
            "commit": min(history.get_event_times(host, "fenced"), default=0),
            "planning after the fence": start_times_ns.get((new.disk, new.epoch), 0),
            "fan-out and launch queue":
                stage_times_ns.get(("launch_requested", new.disk, new.epoch), 0),
            "process launch": new.open_ns,
            "disk open": stage_times_ns.get(("disk_opened", new.disk, new.epoch), 0),
            "first write": write_ns,
        }
        durations_ms["deadline minus (fault + lease)"].append(
            (outage.deadline_ns - outage.fault_ns - history.longest_lease_ns) / NS_PER_MS)
        previous_ns = margin_end_ns
        for name, end_ns in end_times_ns.items():
            end_ns = min(max(end_ns, previous_ns), write_ns)
            durations_ms[name].append((end_ns - previous_ns) / NS_PER_MS)
            previous_ns = end_ns
        durations_ms["fence margin and proof"][-1] += FENCE_MARGIN_MS
        durations_ms[AFTER_MARGIN].append((write_ns - margin_end_ns) / NS_PER_MS)
    return durations_ms
