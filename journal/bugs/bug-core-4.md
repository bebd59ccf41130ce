# core-4, core-11: a lease that is too short for a watchdog device

**Found by** a model tester. `cluster set lease_ms=12000` with 6 s devices froze every VM, while the cluster listed them as running
(core-4). A host with a 30 s device was online and counted as capacity, but could start no VM (core-11).

**Cause.** The watchdog ignores an extension that ends before its device could reset the host. The daemon did not know that latency, and
announced a lease that the watchdog had refused.

**Fix.** The daemon derives the shortest lease from `WatchdogInfo`, and announces it with its health. For a running 0.5.0 watchdog the
latency follows from the device's timeout and share. The leader refuses a decrease below any running host's minimum, or while it lacks
such a host's health. A host whose minimum exceeds the lease announces none and sends no `Join`, and every host's status names it.

A daemon of 0.5.0 announces no minimum, so during an upgrade only the upgraded hosts' devices are checked.

**Cost.** Up to 4 bytes in each renewal. The refusal takes 2.5 s.

**Tests.** `LeaseDecreaseTest.IsRefusedBelowTheMinimumOfAnyDeviceAlsoByANewLeader`, `MinimumLeaseTest`,
`DeviceTimerTest.ResetLatencyFollowsFromTheInfoOfThePreviousRelease`.
