# tools5-2, tools5-3: a restore guessed wrongly which disks had been used

**Found by** a model tester, in the fix of [tools4-1](bug-tools4-1.md), with backups of 0.5.0 and of an unfinished upgrade.

**Symptom.** After `cluster restore --disable`, a VM with two disks ran on blank ones (tools5-2). A VM with a pending new disk refused to start (tools5-3).

**Cause.** The restore exempted a disabled VM's several disks, and saw `--disable` as the backup's own flag. A backup has only the pending definition.

**Fix.** The exemption is gone. An upgraded host writes the record also during an upgrade, from the current definition.

**What remains.** A backup of 0.5.0 cannot tell a pending disk from a used one, so both need their image. The same holds for a disk that a stopped VM gained before the upgrade was complete.
Only that refusal is safe for both cases, and the error names the remedy.

**Tests.** `RestoreOfAnEarlierBackupCountsEachDiskOfADisabledVm` and `BackupDuringAnUpgradeCountsNoPendingDisk`, which both failed before.
