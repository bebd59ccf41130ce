# tools4-9: a VM that never ran needs an empty image after the restore of a 0.4.0 backup

**Found by** a model tester. It is a cost of [tools4-1](bug-tools4-1.md), and stays.

**Cause.** Such a backup has only each VM's definition. A VM that never ran and one whose shard is missing therefore give the restore the same input, and only a refusal is safe for both.
The error names the remedy, and so does the manual.

**Test.** `RestoreOfAnEarlierBackupCountsTheDisksOfStartedVmsAsOpened` covers the refusal.
