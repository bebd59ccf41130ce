"""Which stopped VMs the summary counts as not recovered."""

import pytest
from sample_evidence import make_failover_sample


@pytest.mark.parametrize("is_enabled, expected_vms", [(True, ["vm-1"]), (False, [])])
def test_vm_without_ha_is_unrecovered_unless_it_was_disabled(tmp_path, is_enabled, expected_vms):
    sample = make_failover_sample(tmp_path, restart_s=None)
    sample.vms["vm-1"]["ha"] = False
    sample.final_vms["vm-1"].update(enabled=is_enabled, state="stopped")
    sample.add_placement(11.5, "vm-1", "", "stopped")
    if not is_enabled:
        sample.add_request(11.4, "disable", "vm-1", revision=5)
    summary = sample.compute_summary()
    assert summary["all_held"] and summary["unrecovered_vms"] == expected_vms
