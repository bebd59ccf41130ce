# core4-6: with preemption, `plan --fail` depended on the order of the victims' stops

**Found by** a model tester of the core, in 0.5.0 too. A victim that was predicted to restart stayed queued, and its preemption had not been needed.

**Cause.** The prediction ended all stops at once and solved again. The real planner gave each VM whichever capacity became free first.

**Fix.** In part. A VM starts on the host that it has claimed if that has room, and the prediction keeps these claims too. A plan also spares a VM's victims if those of a later VM
leave room for it ([core5-2](bug-core5-2.md) corrected that). Of 1,000 random failures in full clusters, with stops in a random order, 66 have a wrong prediction. It was 26% before.

**Failed attempt.** Waiting for the stops on the claim left 0.7%, but broke P3 ([core5-1](bug-core5-1.md)). Keeping the victims' claims too changed nothing.

**What remains.** A VM takes spare capacity that an earlier stop frees on another host, and a victim is placed, and preempts in turn, only once it has stopped.

**Tests.** `StopOrderTest.VictimOfALaterVmSparesThatOfAnEarlierOne` and `RandomStopOrderTest` failed before. `KnownPlacementBugTest.PredictionHoldsInEveryOrderOfTheStops` is expected to fail.
