# planning-3: `plan` omits preemptions while a host is silent

**Found by** a model tester of the fixes, one of which caused it. It left a VM queued that later preempted another.

**Cause.** A preemption waits for the revocation of silent hosts, which the prediction never makes.

**Fix.** None was attempted yet. It is open.

**Test.** `PlanningKnownIssueTest.PredictionIncludesPreemptionsWhileAHostIsSilent` is expected to fail.
