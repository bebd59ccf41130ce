# storage-11: a VM on two logical units was killed and not recovered

**Found by** a model tester, on the testbed.

**Symptom.** Its host lost one unit, and the VM stayed `stopping`.

**Cause.** The fence of a live host required every unit of the hung guest to be lost.

**Fix.** One lost unit suffices, and the host is fenced on all of that guest's units. `spec/scsi.pml` already closes an attachment at any time, whatever its health.

**What remains.** If a healthy guest of that host uses the working unit, or the other disk is not on SCSI, no fence is possible: a key excludes the whole host, and the killed process has not proved its end by exiting. The VM then waits for the storage, a drain or the host's revocation.

**Cost.** The host also lacks the working unit until it is drained.

**Tests.** `HungGuestOnTwoUnitsIsFencedOnBoth` and `UnitWithAHealthyGuestIsNotFenced` in `tests/unit/storage`.

**Still open,** and expected to fail: `StorageLossKnownIssueTest.HungGuestThatSharesAWorkingUnitIsRecovered`.
