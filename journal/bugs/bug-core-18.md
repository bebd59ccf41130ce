# core-18, operator-16: the shutdown of an empty host hung

**Found by** two model testers. The daemon did not exit while a majority answered but could elect no leader, or while the only eligible
successor was online in the state but powered off. The unit waits 28 minutes.

**Cause.** Answered renewals were taken for the ability to commit `Leave`, and the wait for a successor had no limit.

**Fix.** Five election timeouts without a leader count like a lost majority, for an empty host and for one whose VMs are frozen. The wait
for a successor is that of [core-9](bug-core-9.md).

**Cost.** None.

**Tests.** `HostRebootTest.ShutdownEndsWhileAMajorityAnswersButElectsNoLeader` and `ShutdownEndsWhileTheOnlyEligibleSuccessorIsUnreachable`.
