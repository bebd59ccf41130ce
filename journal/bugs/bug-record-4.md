# record-4: a shutdown waited for a dead host

**Found by** a model tester. In a disarmed cluster, the only host with room had lost power, and another host's shutdown did not end.

**Cause.** A live handover waits until a silent destination returns or is revoked, and a disarmed cluster revokes nobody.

**Fix.** It waits only until that host has been silent for 40 s.

**Test.** `StopOrderTest.ShutdownWaitsForNoHostThatADisarmedClusterCannotFence` failed before, and the tester's script passes.
