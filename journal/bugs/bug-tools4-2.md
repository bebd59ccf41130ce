# tools4-2, tools5-6: `host undrain --restore --wait` waited for its whole timeout without a reason

**Found by** a model tester of the tools, in 0.5.0 too. A VM that should return was queued, or `max_migrations_per_cluster` was 0.

**Cause.** `explain_blocked_return` knew only why a running VM does not fit its host.

**Fix.** It also names a queued VM, a queued member of its affinity group, and the limit. The command then fails after 10 s.
A second tester found the same wait for a VM that is stopped or in `error` (tools5-6), which it now names too.

**Test.** `MaintenanceTest.ReturnIsBlockedByALimitOfZeroAndForAQueuedVm` and `ReturnIsBlockedForAVmThatHasEnded` failed before.
