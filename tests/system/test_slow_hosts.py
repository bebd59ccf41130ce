"""Recoveries on hosts whose launches take time."""

from qfence_lab.fleet import make_event, make_small_fleet

SLOW_HOST = "r2-h1"


def list_starts(evidence, host):
    """The VMs of the starts that were issued to `host` after the first fault."""
    return [row.vm for row in evidence.placements if row.host == host and row.state == "starting"
            and row.time_ns > evidence.get_faults("crash")[0]["begin_ns"]]


def test_starts_leave_a_host_whose_launches_hang_after_the_fault(run_lab):
    document = make_small_fleet(vm_count=16)
    document["vms"][0] |= {"initial_hosts": ["r1"], "max_restart": 0, "max_relocate": 0}
    evidence = run_lab(document, duration_s=26, events=[
        make_event(0, "slow_launches", hosts=[SLOW_HOST], launch_ms=600_000),
        make_event(0, "crash", hosts=["r1"])])
    assert evidence.get_fenced_hosts() == {"r1-h1"}
    assert len(list_starts(evidence, SLOW_HOST)) == 4
    for name, vm in evidence.final_vms.items():
        assert vm["state"] == "running" and vm["host"] != SLOW_HOST, vm
        assert len(evidence.instances[name]) == 2


def test_host_that_was_slow_before_gets_no_start(run_lab):
    document = make_small_fleet(vm_count=8)
    document["hosts"][1]["launch_ms"] = 3000
    document["vms"] = [document["vms"][0] | {"initial_hosts": ["r1"]},
                       document["vms"][0] | {"name": "resident", "count": 4,
                                             "initial_hosts": ["r2", "r3", "r4", "r5"]}]
    evidence = run_lab(document, duration_s=14, events=[make_event(0, "crash", hosts=["r1"])])
    assert evidence.summary["recovered_vm_count"] == 8
    assert list_starts(evidence, SLOW_HOST) == []
