# known-D11: a VM whose destination fails waits for a second lease

**Found by** a model's reading. The simulator then exceeded two minutes.

**Cause.** The destination may have started the VM, so its lease and the drain time must end too.

**Fix.** None was attempted yet. It is open.

**Test.** `RecoveryKnownIssueTest.FailureOfTheDestinationKeepsARecoveryWithinTwoMinutes` is expected to fail.
