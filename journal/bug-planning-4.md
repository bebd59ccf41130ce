# planning-4: admission control refuses `preemption=true` in an outage

**Found by** a model tester of the fixes, one of which caused it. The setting would have started a queued VM.

**Cause.** A VM that is queued already counts as a new shortfall.

**Fix.** None was attempted yet. It is open.

**Test.** `PlanningKnownIssueTest.PreemptionCanBeEnabledForAQueuedVm` is expected to fail.
