"""on_lease_loss = "pause": an outage of the whole network costs a pause and no cold boot."""

import pytest

from qfence_lab.fleet import make_event, make_small_fleet


def make_document(**cluster):
    return make_small_fleet(3, vm_count=3, on_lease_loss="pause", **cluster) | {
        "storage": {"mode": "enforce"}}


@pytest.mark.parametrize("hypervisor, lease_ms, outage_s", [("simvm", None, 90),
                                                            ("libvirt", 8000, 16)])
def test_network_outage_pauses_and_resumes_every_vm(run_lab, hypervisor, lease_ms, outage_s):
    evidence = run_lab(make_document(hypervisor=hypervisor, lease_ms=lease_ms),
                       duration_s=outage_s + 10,
                       events=[make_event(1, "blackout", hosts=["all"], for_s=outage_s)])
    assert not evidence.get_fenced_hosts() and not evidence.get_interrupted_vms()
    heal_ns = evidence.get_faults("end")[0]["begin_ns"]
    assert len(evidence.instances) == 3
    for (instance,) in evidence.instances.values():
        deadline_ns = max(row.deadline_ns for row in evidence.leases[instance.host]
                          if row.time_ns < heal_ns)
        assert deadline_ns < heal_ns < instance.find_write_after(deadline_ns)


def test_frozen_vms_of_revoked_host_are_killed_and_never_resume(run_lab):
    evidence = run_lab(make_document(), duration_s=25,
                       events=[make_event(1, "partition", hosts=["r2"], for_s=18)])
    assert evidence.get_fenced_hosts() == {"r2-h1"}
    assert evidence.get_host_events("frozen") and not evidence.get_host_events("thawed")
    assert evidence.get_host_events("joined", "r2-h1") and not evidence.get_host_events("reset")
    (vm,) = evidence.get_interrupted_vms()
    old, new = evidence.instances[vm]
    assert new.write_times_ns[0] < old.close_ns < evidence.end_ns
    assert not old.rejected_times_ns
