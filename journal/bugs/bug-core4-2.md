# core4-2: the upgrade marked a disk that never existed as used

**Found by** a model tester. It was a regression from [connectors-1](bug-connectors-1.md).

**Symptom.** A stopped VM got a second block service disk on 0.5.0. After the upgrade, each start failed for that missing image.

**Cause.** The upgrade recorded every disk of each VM that had had a host, even for a failed start. It also missed a VM that was stopping for the first time.

**Fix.** It records the disks of an instance that has run, and otherwise only the sole disk of a VM whose history shows that it may have run.
Upgraded hosts apply the same rule at each start before the upgrade is complete, when they had no check at all.

**What remains.** No earlier release records which definition ran. So a stopped VM with several disks has no check at its first start,
and a sole disk that is new needs an empty file if its VM has run or has failed many starts. The error says so.

**Tests.** The three tests `UpgradeRecords*` of stopping, stopped and new VMs, and `SoleDiskOfAVmThatHasRunCountsAsOpenedDuringAnUpgrade`.
