# tools5-3: a pending disk counted as used after a restore

**Found by** a model tester. [tools5-2](bug-tools5-2.md) has the cause, the fix and the test.

**Still open** for a backup of 0.5.0, and expected to fail: `StateKnownIssueTest.PendingDiskIsCreatedAfterTheRestoreOfABackupOf050`.
