# disks7-4: an upgrade pins a VM to no host after failed starts on its own host

**Found by** a model tester. The starts of a VM on a local pool had failed for 20 s before the upgrade, and it stayed queued until it was removed and added again. It is the cost of [guests6-3](bug-guests6-3.md).

**Cause.** The history had only failed starts, as it does after retries on a host that lacks the disk.

**Why it stays.** That no other host has the pool proves nothing: the disk's host may have just rebooted without it. A wrong pin would boot an obsolete copy. No fix was built.

**Test.** `KnownIssueVmReturnsToItsHostAfterManyFailedStartsInAnUpgrade` is expected to fail.
