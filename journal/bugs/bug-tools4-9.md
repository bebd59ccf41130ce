# tools4-9: a VM that never ran could not start after the restore of a backup of 0.4.0

**Found by** a model tester. Its start failed with "the used image is missing". It came with the fix of [tools4-1](bug-tools4-1.md).

**Cause.** Such a backup does not say whether a VM has run, so each block service disk counts as used.

**Why it stays open.** The other guess gives a blank disk to a VM that has data. The error names the remedy, an empty file.

**Test.** `StateKnownIssueTest.VmThatNeverRanGetsItsDiskAfterTheRestoreOfABackupOf040` is expected to fail.
