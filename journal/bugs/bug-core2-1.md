# core2-1: a detected copy from before a removal lost acknowledged changes

**Found by** a model tester of the core. Of four voters, the copy, a lagging host and the removed host started the old configuration.

**Cause.** One copy counted, because the other disks intersect every majority. With an even voter count, they can miss a majority of the next configuration.

**Fix.** While a voter is absent, copies count only beside a majority of other disks. `spec/cold_quorum.pml` checks the intersection for 3 to 81 voters. The cost: with four or six voters, a copy completes a cold start only if all are present.

That left copies on every voter that had stored the removal, beside the removed host. The removed host never stores it, so two of four voters could be the only ones to know.
A removal is now refused unless the reachable remaining voters are a majority of the previous ones. Every cold start of the previous configuration then includes one of them.
The cost: with an even voter count and a bare majority, a host that is down must be removed or started before a running one is removed.

**What remains.** A voter can fail between its last answer and the arrival of the removal, and stay down until the copies start. Two ways to close that were rejected:

- Refusing the cold start. Its input equals the ordinary case of two copies among four present voters, or one among two, which existing tests require to start.
  Simulator seed 502348 likewise had no leader while a present voter with an empty disk counted as absent.
- Committing the removal only on a majority of the previous voters (by reasoning). That one failure would then stop every commit, its own fence included, while three of four hosts are up.

**Test.** `DiskCopyTest.CopyFromBeforeARemovalCompletesNoQuorumWithTheRemovedVoter` and `RemovalWaitsUntilAMajorityOfThePreviousVotersCanStoreIt` failed before.

**Still open,** and expected to fail: `RemovalKnownIssueTest.CopiesOnEveryVoterThatCommittedTheRemovalLoseNoEntry`.
