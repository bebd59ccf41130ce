# state-5: a VM that could not move kept an anti-affinity peer on its host

**Found by** a model tester. One VM violated a location rule, and had no destination. A new anti-affinity rule did not move the other.

**Cause.** `reconcile_placements` counted each misplaced VM as gone from its host.

**Fix.** From feature version 2, one for which no other host is eligible counts as staying, so its peer moves.

**What remains.** If an eligible host only lacks capacity, the peer stays until the misplaced VM has left. That VM shows both violations, and `--wait` fails.
Moving the peer for every misplaced VM would restart VMs that need not move.

**Test.** `MoveConditionsTest.AntiAffinityMovesThePeerOfAMisplacedVmWithoutADestination` failed before. `AntiAffinityKeepsThePeerOfAMisplacedVmThatCanMove` is its control.
