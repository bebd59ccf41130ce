# record-2: a dead voter counted during a bulk change

**Found by** a model tester. A removal or a join that ended the majority was accepted, and every VM paused.

**Cause.** The fix of [clients-1](bug-clients-1.md) added 10 s to the timeout by which the leader counts a voter as reachable.

**Fix.** A change of the configuration and the choice of a successor use the timeout without those 10 s. A change can so be refused while a voter applies a bulk change.

**Test.** `MembershipTest.ExpectedStallDoesNotMakeADeadVoterCountForAChange` failed before, and the tester's script passes.
