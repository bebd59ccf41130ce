"""Which faults excuse a freeze or a fence in the strict checker, with a failover delay of 10 s."""

import pytest
from sample_evidence import make_healthy_sample, to_ns

from qfence_lab.checker.history import History
from qfence_lab.checker.strict.timeline import Timeline
from qfence_lab.evidence import Evidence

NETWORK = {"action": "partition"}
STORAGE = {"action": "partition", "peers": [], "storage": True}
SILENCE = {"action": "partition", "storage": True}
PAUSE = {"action": "pause", "target": "watchdog"}
DELAY = {"action": "degrade", "delay_ms": 5000}


def make_timeline(directory, faults, on_lease_loss):
    """Each fault of h1 is (begin_s, end_s, keys)."""
    sample = make_healthy_sample(directory, end_s=45)
    for index, (begin_s, end_s, keys) in enumerate(faults):
        sample.add_fault(begin_s, hosts=["h1"], event_index=index, **keys)
        sample.add_fault(end_s, "end", hosts=["h1"], event_index=index)
    sample.write_files()
    evidence = Evidence(directory)
    evidence.inventory.update(lease_ms=45_000, failover_delay_ms=10_000,
                              settings={"on_lease_loss": on_lease_loss})
    return Timeline(History(evidence))


@pytest.mark.parametrize("faults, on_lease_loss, excuses_freeze, excuses_fence", [
    ([(1, 5, SILENCE)], "pause", False, False),
    ([(1, 11, SILENCE)], "pause", True, False),
    ([(1, 12, SILENCE)], "pause", True, True),
    ([(1, 36, SILENCE)], "kill", False, False),
    ([(1, 39, NETWORK)], "pause", False, False),
    ([(1, 41, NETWORK)], "pause", True, True),
    ([(1, 13, NETWORK), (3, 13, STORAGE)], "pause", True, True),
    ([(1, 21, NETWORK), (23, 30, STORAGE)], "pause", False, False),
    ([(1, 10, STORAGE), (15, 40, NETWORK)], "pause", False, False),
    ([(1, 10, STORAGE), (15, 40, DELAY)], "pause", False, False),
    ([(1, 10, DELAY | {"includes_storage": True})], "pause", True, True),
    ([(1, 7, PAUSE)], "pause", True, True),
    ([(1, 2, PAUSE), (15, 40, NETWORK)], "pause", False, False)])
def test_short_limits_apply_only_while_a_slot_write_can_fail(tmp_path, faults, on_lease_loss,
                                                             excuses_freeze, excuses_fence):
    timeline = make_timeline(tmp_path, faults, on_lease_loss)
    assert timeline.may_lose_lease("h1", to_ns(0), to_ns(45), is_freeze=True) == excuses_freeze
    assert timeline.may_lose_lease("h1", to_ns(0), to_ns(45)) == excuses_fence
