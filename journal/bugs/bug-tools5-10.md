# tools5-10: a VM on a local pool had no pin unless it ran when the upgrade ended

**Found by** a model tester. It is the rest of [tools5-1](bug-tools5-1.md).

**Cause.** Only a running VM got a pin, and no host reports a pool as local.

**Fix.** Feature version 2 pins every VM to its current or last host.

**Test.** `UpgradePinsAStoppedVmToItsLastHost`, which failed before.

**Still open** during an unfinished upgrade, and expected to fail: `StateKnownIssueTest.VmOnALocalPoolHasAPinDuringAnUpgrade`. A replica of 0.5.0 would apply a start that a pin refuses.
The pool refresh of [guests4-1](bug-guests4-1.md) had widened that to copies that no pool had listed, so a start refreshes nothing until feature version 2 (`DriversTest`; the tester's script showed the bug before). What remains is in 0.5.0 too.
