# operator-9: a restored cluster claimed an empty mount point

**Found by** a model tester.

**Symptom.** Hosts that booted before a `shared` file system was mounted never took its claim over, and the old cluster could still use it.

**Cause.** The helper created a claim wherever none existed, and that used up `take_over_from`.

**Fix.** While a takeover is pending, a claim is created in a directory only if one of up to 64 disks of its VMs exists there. An inventory that lacks `take_over_from` no longer cancels a pending takeover, which had the same effect.

Storing the claim's token in the backup was rejected: it does nothing for existing backups, and makes storage unusable that was restored without its claim.

**Cost.** A restored directory with neither a claim nor a disk stays `unusable` until it is removed and added again.

**Tests.** `TakeoverCreatesNoClaimInAnEmptyMountPoint` in `tests/unit/storage`, and `test_second_restore_takes_over_storage_that_is_mounted_late`.
