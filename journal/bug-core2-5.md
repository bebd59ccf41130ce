# core2-5: a removal left a majority that could not work

**Found by** a model tester of the core. Of the two remaining hosts, one had a failing disk, or they reached each other only through the removed one.

**Cause.** The check counted every verified voter that answered.

**Fix.** In part: a voter with a disk fault no longer counts for a change of the voters. **The relayed path is open.** Raft does not know of relays, and the check needs the direct paths between all remaining hosts, not only the leader's.

**Test.** `test_removal_that_needs_a_failing_disk_is_refused` failed on 0.5.0.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.RemovalOfTheOnlyRelayStopsNoVm`.
