# core5-2: a VM waited for a victim that nobody stopped

**Found by** a model tester of the fix of [core4-6](bug-core4-6.md), which caused it. While a second host was silent, a fenced VM preempted nothing.

**Cause.** Its claim moved to the capacity of victims that were only planned for the silent host's VMs.

**Fix.** A claim moves only to capacity that this plan's commands free. Migrations do not count either, nor victims whose shutdown may take over 30 s.

**Test.** `FourHostStopOrderTest.VmWaitsForNoVictimThatIsSlowOrNotStopped` failed before.
