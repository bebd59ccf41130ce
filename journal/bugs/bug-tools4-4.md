# tools4-4: VMs whose fence was stuck were counted as running

**Found by** a model tester. A host died, and a full state disk kept its revocation from committing. `qfence_vms_awaiting_fence` fell to 0, so `QfenceFenceOverdue` never fired. It was a regression from [page-3](bug-page-3.md).

**Cause.** A known leader and an expired countdown were taken as proof that a majority heard the host.

**Fix.** That inference is removed. The VMs of a silent host count again, also on a host that alone cannot reach it.

**Test.** `StaleViewTest.VmsOfASilentHostAwaitAFenceAfterTheCountdown`, which failed before. It replaces the test of the removed inference.
