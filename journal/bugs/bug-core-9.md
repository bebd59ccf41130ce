# core-9, operator-8: a leader's clean reboot stopped a bare majority

**Found by** two model testers. With two hosts and a witness, one host was off and the other rebooted cleanly. No leader was elected again.

**Cause.** Only a follower leaves the notice that lets its next boot complete a bare majority. Neither the witness nor a host that awaited
its fence counted as a successor, so the host exited as the leader.

**Fix.** A leader that has no more VMs to hand over transfers the leadership to any responsive, recovered voter if no eligible one can take
it. It exits as the leader only if it is the sole voter, or after ten election timeouts. No quorum rule changed.

**Cost.** Up to 10 s more for a shutdown in which no voter can take over.

**Test.** `HostRebootTest.CleanRebootOfTheLastHostCompletesAMajorityWithTheWitness`.
