# ci-6: a test waited for a write of a guest that qfence had paused

**Found by** a CI run on a loaded machine: `test_refuses_start_below_overlay_that_was_not_committed[True]` timed out. The run's logs show the refusal that the test expects.

**Cause.** The test waited until the overlay was newer than its base. Without a daemon, the supervisor pauses the guest 900 ms after a snapshot begins. If the snapshot takes longer,
the guest writes the base after the overlay's creation, and never the overlay. That is the intended behaviour. Stopping libvirtd for 1.5 s after the overlay's creation reproduced the timeout in 2 of 4 runs.

**Fix.** The test checks that the domain has switched, and sets the overlay's modification time itself. Its assertions are unchanged.

Three neighbouring tests had to restart a daemon within its 8 s lease, which they do not test. They now use a 45 s lease, so the watchdog's freeze cannot satisfy their check for a stopped guest either.
