# known-C2: a busy host with an 8 s lease is reset

**Found by** a model's fault test. One reset followed the last fix in [resuming-after-stalls.md](../resuming-after-stalls.md).

**Cause.** Unproven. The host may have missed the 1.25 s for its seal, or a keepalive.

**Fix.** None was attempted yet. It is open.

**Test.** The reset was not reproduced. `WatchdogCoreTest.SlowSealOfTheFilterResetsNoHost` is expected to fail, and shows only the first suspected cause.
Without a seal, only the reset stops the queued writes before the lease ends, so the remedy is a longer lease.
