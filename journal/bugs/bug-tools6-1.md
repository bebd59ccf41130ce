# tools6-1, core6-3: a restored cluster started every VM on its first host

**Found by** two model testers. The last founder started more than a lease after the others, or never.

**Cause.** Cluster time ran from each daemon's start. Since [a founding waits for every founder](bug-core-2.md), the restore's wait could end before the first election,
and nothing else made the VMs wait for their hosts' joins.

**Fix.** Cluster time begins at the first election, as in 0.5.0. That only lengthens a wait.

**Cost.** Restored VMs start a lease after the last founder, instead of the first.

**Test.** `ClusterClockTest.StartsAtTheFirstElection` failed before. Both testers' scripts pass, also with a dead founder.
