# tools5-4: a VM that never ran could not start on its local disk after the restore of a backup of 0.5.0

**Found by** a model tester. It came with the pins of [restore-1](bug-restore-1.md).

**Cause.** That backup has no last host for such a VM, nor for one whose host was removed. The latter must boot no other host's copy.

**Why it stays open.** The two are equal in the backup, and the other guess loses data. The VM's reason names the directory, and adding the VM again removes the pin.

**Test.** `StateKnownIssueTest.VmThatNeverRanHasNoPinAfterTheRestoreOfABackupOf050` is expected to fail.
