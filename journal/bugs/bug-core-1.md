# core-1: two writers after a second decrease of the lease

**Found by** a model tester. `lease_ms` was lowered again just as the leases from before the first decrease ended. After two voters
rebooted, the VMs of a cut-off host started elsewhere up to 27 s before its deadline.

**Cause.** The controller decided on `ExpireLongerLeases`, then appended the operator's `SetLease`, and only then its own command. That
command set `longest_lease_ms` to the newest length, although leases of the previous one still ran.

**Fix.** The controller keeps no queue of decisions. It appends reports and requests first, decides on the resulting state, and appends at
once. The entry's format and effect are unchanged, so the fix also holds in a mixed cluster whose leader has it.

The audit found the same order for revocations: a host could be revoked for a missing confirmation that was appended in the same step,
or that was in the log but uncommitted. Fences, joins and plans already followed the requests.

**Cost.** None.

**Tests.** `LeaseDecreaseTest.SecondDecreaseKeepsTheRecordOfLeasesThatStillRun`, `SlowStopTest.ReportCannotCommit`, and `spec/lease_decreases.pml`.
