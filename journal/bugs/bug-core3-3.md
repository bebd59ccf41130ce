# core3-3: a leader whose entries reached only its rack stayed

**Found by** a model tester of the fixes. Nothing committed.

**Cause.** [core-10](bug-core-10.md) required that no follower made progress.

**Fix.** The leader also gives way if a majority has received nothing for that time. Under heavy loss, a very large entry can now cause an election every 18 s.

**Test.** `StalledReplicationTest.LeaderWhoseEntriesReachOnlyItsRackIsReplaced` failed before.
