# core6-4: the removal of the leader of four running voters was refused

**Found by** a model tester. The error called a follower unreachable that answered 100 ms later than the others. It was a regression from [the check of core2-1](bug-core2-1.md).

**Cause.** The successor validated the configuration as soon as a majority had answered it. Other refusals of such a request wait 2.5 s for the hosts' health, but Raft's did not.

**Fix.** That wait covers Raft's refusal too. The check is unchanged.

**Cost.** A justified refusal takes 2.5 s.

**Test.** `VoterChangeTest.NewLeaderAwaitsASlowFollowerBeforeItRefusesARemoval` failed before. The tester's script passes.
