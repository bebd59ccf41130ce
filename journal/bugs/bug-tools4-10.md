# tools4-10: `status` named no outdated host while an earlier release led

**Found by** a model tester.

**Cause.** Only an upgraded leader collects the voters' versions.

**Fix.** If the leader names none although the upgrade is unfinished, an upgraded host names the leader. The others follow once an upgraded host leads.

**Test.** `test_status_names_a_leader_of_an_earlier_release`, which failed before.

**Still open,** and expected to fail: `test_doctor_reports_an_unfinished_upgrade_through_any_host`. A host of 0.5.0 answers as in a cluster that nobody has begun to upgrade, where `doctor` must pass.
