# core5-1, core5-4: a VM waited for its victim's whole shutdown beside an empty host

**Found by** a model tester of the fix of [core4-6](bug-core4-6.md), which caused it. The victim's `shutdown_timeout_ms` was 3 minutes, so P3 was missed.

**Cause.** A VM kept its claim for as long as any VM was stopping there.

**Failed attempt.** A limit of 10 s on that wait. A lower priority took the empty host meanwhile (core5-4).

**Fix.** The wait is removed: a VM takes any host with unclaimed room at once.

**Cost.** More predictions of `plan --fail` depend on the order of the stops.

**Test.** `StopOrderTest.VmDoesNotWaitForItsVictimIfAnotherHostHasRoom` failed before.
