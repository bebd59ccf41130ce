# known-D12: a bare majority of rebooted voters elects nobody

**Found by** a model's fault test. See [restarted-voters.md](../restarted-voters.md).

**Cause.** A rebooted disk may have been rolled back, so a cold start needs two thirds.

**Fix.** None is safe for a bare majority: it can share just one voter with the majority that committed an entry, and that voter's rollback cannot be detected.
The variant `cold_start_with_majority` in spec/ shows the loss, and `cold_quorum.pml` checks the sizes that tolerate a rollback.

A power loss during a removal from three voters is open, and was not attempted. `spec/reboot.pml` permits counting the voter that is being removed, but the code
sends it neither vote requests nor entries.

**Test.** `QuorumKnownIssueTest.MajorityElectsALeaderAfterAPowerLoss` and `AllVotersElectALeaderAfterAPowerLossDuringARemoval` are expected to fail.
