# tools4-1: a restored cluster started VMs on blank disks

**Found by** a model tester. It was a known remainder of [connectors-1](bug-connectors-1.md).

**Symptom.** The restored hosts' `storage` lacked a shard, and the other shard created that one's images.

**Cause.** A backup omitted the exports that each VM had used.

**Fix.** A backup has them. For a backup of an earlier release, the restore counts every disk as used. [tools5-2](bug-tools5-2.md) and [tools5-9](bug-tools5-9.md) corrected this fix.

**What remains.** A VM that first ran after the backup has no record.

**Cost.** After a restore onto empty shards, each disk needs its image or an empty file. So does a disk that an earlier backup wrongly implies as used.

**Tests.** `test_restore_creates_no_blank_disk`, which failed before, `RestoreKeepsTheOpenedDisks` and `RestoreOfAnEarlierBackupCountsTheDisksOfStartedVmsAsOpened`.
