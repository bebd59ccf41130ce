# known-D11: a VM whose destination fails waits for a second lease

**Found by** a model's reading. The simulator then exceeded two minutes.

**Cause.** The destination may have started the VM, so its lease and the drain time must end too.

**Fix.** In part. P3 again covers two consecutive failures, as in 0.4.0; the lab's checker had never exempted them. A start throttle held the VM
for a second full period, and now counts from the first failure. [The manual](../../docs/sizing.md#the-two-minutes) has the times measured at the default lease.

**What remains.** The two minutes are missed if both starts, including a throttle before the first, take over 29 s, or over 9 s with a drain time. These ways were rejected by reasoning:

- Skipping the second lease unless the destination has reported a launch. A cut-off host can have received the start, so that gives two writers.
- Launching paused, and resuming after a further commit. The same window then follows that commit, and a paused QEMU already holds its image locks.
- A shorter lease for starting VMs alone. If the destination's kernel hangs, only its watchdog device stops the VM, and that resets the whole host. So this would shorten the lease of all its VMs.
- A shorter default lease. That lowers the promised blackout tolerance.

**Tests.** `SecondFailureTest`, of which `StartThrottleCountsFromTheFirstFailure` failed before.
`RecoveryKnownIssueTest.FailureOfTheDestinationKeepsARecoveryWithinTwoMinutes` is expected to fail.
