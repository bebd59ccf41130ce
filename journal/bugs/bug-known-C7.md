# known-C7: a VM restarts although its migration's state survived

**Found by** a model's fault test. The source failed before its exit was committed, or the target was cut off from the cluster only.

**Cause.** See [libvirt-driver.md](../libvirt-driver.md).

**Fix.** None was attempted yet. It is open.

**Test.** `RecoveryKnownIssueTest.MigrationSurvivesTheSourcesFailureAfterTheTransfer` and `MigrationToATargetThatIsCutOffRestartsNoVm` are expected to fail.
