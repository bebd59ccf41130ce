# core2-1: a detected copy from before a removal lost acknowledged changes

**Found by** a model tester of the core. Of four voters, the copy, a lagging host and the removed host started the old configuration.

**Cause.** One copy counted, because the other disks intersect every majority. With an even voter count, they can miss a majority of the next configuration.

**Fix.** While a voter is absent, copies count only beside a majority of other disks. `spec/cold_quorum.pml` checks the intersection for 3 to 81 voters. The cost: with four or six voters, a copy completes a cold start only if all are present.

**What remains.** If every voter that committed a removal is emptied or replaced by an older copy, and the removed host is started too, no disk knows of the removal. Refusing that input was tried. It equals the ordinary case of two copies among four present voters, or one among two, which existing tests require to start. Simulator seed 502348 likewise had no leader while a present voter with an empty disk counted as absent.

**Test.** `DiskCopyTest.CopyFromBeforeARemovalCompletesNoQuorumWithTheRemovedVoter` failed before.

**Still open,** and expected to fail: `RemovalKnownIssueTest.CopiesOnEveryVoterThatCommittedTheRemovalLoseNoEntry`.
