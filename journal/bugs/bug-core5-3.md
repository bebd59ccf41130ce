# core5-3: a drain filled a host that had just booted without its service link

**Found by** a model tester of the fix of [core4-5](bug-core4-5.md), in 0.5.0 too. The handover then restarted those VMs.

**Cause.** A daemon needs 5 s to test its links. No timer showed the loss, which had begun while the host was off.

**Fix.** A planned live migration, or any move that nothing forces, to a host with an unknown link waits for its verdict, for up to 8 s. Hiding that host from the planner was rejected by reasoning: at a founding
or a cold start, the first host with a verdict would get every VM.

**What remains.** The start of a queued VM, and a forced restart, do not wait. The handover moves such a VM again.

**Test.** `ServiceLinkHandoverTest.HostThatBootsGetsMigrationsOnlyWithItsServiceLink` failed before. `LeaseKnownIssueTest.QueuedVmAvoidsAHostThatBootsWithoutItsServiceLink` is expected to fail.
