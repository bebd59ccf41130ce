# tools5-9: a restored VM whose last host had been removed got blank disks

**Found by** a model tester, with a backup of 0.5.0 and a `storage` that lacked the VM's shard.

**Cause.** The fix of [tools4-1](bug-tools4-1.md) took a VM without a last host for one that never ran.

**Fix.** Every disk in a backup of an earlier release counts as used.

**Cost.** [tools4-9](bug-tools4-9.md) now applies to backups of 0.5.0 too: a disk that has no image yet needs an empty file.

**Test.** `RestoreOfAnEarlierBackupCountsTheDisksOfStartedVmsAsOpened`.
