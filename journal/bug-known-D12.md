# known-D12: a bare majority of rebooted voters elects nobody

**Found by** a model's fault test. See [restarted-voters.md](restarted-voters.md).

**Cause.** A rebooted disk may have been rolled back, so a cold start needs two thirds.

**Fix.** None was attempted yet. It is open.

**Test.** `QuorumKnownIssueTest.MajorityElectsALeaderAfterAPowerLoss` is expected to fail.
