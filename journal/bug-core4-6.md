# core4-6: with preemption, `plan --fail` depended on the order of the victims' stops

**Found by** a model tester of the core, in 0.5.0 too. A victim that was predicted to restart stayed queued, and its preemption had not been needed.

**Cause.** The prediction ended all stops at once and solved again. The real planner gave each VM whichever capacity became free first.

**Fix.** In part. A VM now waits for the stops on the host that it has claimed, and the prediction keeps these claims too. A plan also spares a VM's victims if those of a later VM
leave room for it. Of 3,000 random failures in full clusters, with stops in a random order, 793 had a wrong prediction before, and 21 have one now.

**Cost.** A VM waits for its own victims' shutdown for up to 10 s although another host has room sooner. The first version had no such bound ([core5-1](bug-core5-1.md), [core5-2](bug-core5-2.md)).

**What remains.** A victim is placed, and preempts in turn, only once it has stopped, so chains of preemptions still depend on the order. So do stops that take over 10 s. Keeping the victims' claims too changed nothing (23 of 3,000).

**Tests.** `StopOrderTest.VictimOfALaterVmSparesThatOfAnEarlierOne` and `RandomStopOrderTest` failed before. `KnownPlacementBugTest.PredictionHoldsInEveryOrderOfTheStops` is expected to fail.
