# test-5: a host that fails in a blackout is fenced up to 25 s after it

**Found by** a model's review of loosened tests.

**Cause.** Each voter suspects nobody for 25 s after a stall; see [stall-grace.md](../stall-grace.md).

**No fix is possible** beside that promise. Until it returns, a rack whose switch recovers 20 s after the others sends exactly what a dead host sends: nothing. A voter that
reports the dead host sooner also reports that rack, whose paused VMs are then restarted. The blackout's length does not separate them, since a switch's delay does not depend on it.
The wait ends once a host has been silent for 33 s of contact, or for a longer usable lease, so at the default lease a blackout adds only its own duration.

**Test.** `LeaseKnownIssueTest.HostThatCrashesInAToleratedBlackoutIsFencedAfterOneLease` is expected to fail. It requires the fence within 28 s.
