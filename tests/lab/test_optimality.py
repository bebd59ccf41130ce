"""The checker's own solver finds a lost VM that stayed queued although a placement holds it."""

import pytest
from sample_evidence import Sample


def list_queue_violations(directory, destinations, queued_priority):
    """h1 fails with two VMs of 1 GiB, which go to `destinations`, and one of 2 GiB."""
    sample = Sample(directory)
    sample.add_fault(1, "crash", hosts=["h1"])
    sample.add_host_event(9.5, "h1", "fenced")
    sample.add_vm("large", state="queued", memory_mib=2048, priority=queued_priority)
    for name, host in {"large": None, **destinations}.items():
        if host:
            sample.add_vm(name)
        sample.final_vms[name]["host"] = host
        sample.add_placement(0, name, "h1", "running")
        sample.add_placement(9.5, name, host or "", "running" if host else "queued")
    return [line for line in sample.list_violations() if "although it fits" in line]


@pytest.mark.parametrize("priority", [100, 500, 900])
def test_fragmenting_recovery_violates_p3(tmp_path, priority):
    violations = list_queue_violations(tmp_path, {"a": "h2", "b": "h3"}, priority)
    assert [line.split(",")[0] for line in violations] == ["P3: large is queued"]


def test_only_lower_priorities_must_yield(tmp_path):
    destinations = {"a": "h2", "b": "h2", "c": "h3"}
    assert not list_queue_violations(tmp_path, destinations, 500)
    assert list_queue_violations(tmp_path, destinations, 900)
