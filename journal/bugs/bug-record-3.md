# record-3: a preempted VM did not get the host that `plan` predicted

**Found by** a model tester. Lower priorities took that host while the VM was stopping.

**Cause.** That of [record-1](bug-record-1.md).

**Fix.** The same.

**Test.** `FourHostStopOrderTest` failed before, and the tester's script passes.
