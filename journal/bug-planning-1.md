# planning-1: admission control refuses a disable that only frees capacity

**Found by** a model tester of the fixes, one of which caused it. A queued VM would take the capacity of a dependency whose dependents are disabled.

**Cause.** `is_dependency` ignores whether a dependent stays enabled.

**Fix.** None was attempted yet. It is open.

**Test.** `PlanningKnownIssueTest.DependencyOfDisabledVmsCanBeDisabled` is expected to fail.
