# A snapshot during a shutdown left the guest paused

**Found by** a model tester. The guest stayed paused until it was killed, and its next start was refused.

**Cause.** After a stop request the watchdog dropped new attributes, and with them the acknowledgement of the new disks.

**Fix.** It forwards attributes until the instance is killed.

**Test.** `AttributesReachGuestThatIsShuttingDown`, which failed before.
