# core5-1: a VM waited for its victim's whole shutdown beside an empty host

**Found by** a model tester of the fix of [core4-6](bug-core4-6.md), which caused it. The victim's `shutdown_timeout_ms` was 3 minutes, so P3 was missed.

**Cause.** A VM kept its claim for as long as any VM was stopping there.

**Fix.** It does so only in the first 10 s of its wait. Then it takes any host with unclaimed room.

**Cost.** After slower stops, `plan --fail` can again name another host.

**Test.** `StopOrderTest.VmWaitsOnlyTenSecondsForItsVictimIfAnotherHostHasRoom` failed before.
