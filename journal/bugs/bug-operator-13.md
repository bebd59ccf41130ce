# operator-13: a second restore of one backup claimed no datastore

**Found by** a model tester.

**Symptom.** After a first restore had run, a second one left every datastore `unusable`.

**Cause.** A restore could take a claim only from the backup's own cluster.

**Fix.** A takeover appends its restore's first epoch and the previous owners to the claim; 0.5.0 ignores those words. A restore may replace an owner that descends from its backup's cluster, if that owner was restored earlier. The order keeps a forgotten first restore from displacing the second.

**What remains.** A logical unit has no room for that record, and its keys identify no ancestry. There the operator passes the first restore's id to `--take-over-from`. The same holds if 0.5.0 made the first restore. Such a claim equals that of an unrelated, running cluster, whose guests a takeover would kill, so waiting for the operator is the safe answer.

**Tests.** `RestoreReplacesOnlyEarlierRestoresOfItsCluster` in `tests/unit/storage`, and `test_second_restore_takes_over_storage_that_is_mounted_late`.

**Still open,** and expected to fail: `ClaimTest.SecondRestoreReplacesOneThatAnEarlierReleaseMade`.
