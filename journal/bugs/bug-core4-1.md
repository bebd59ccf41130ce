# core4-1: after a cold start, a returning host's VMs went to other racks

**Found by** a model tester of the core. Two hosts of one rack returned last, 1.5 s apart, and the first stayed empty.

**Cause.** The fix of known-B4 took the VMs that waited for the second host for a sign that the rack was failing, and planned for its whole loss.

**Fix.** A plan in which a fenced VM returns to its own host is no recovery of a rack.

**Test.** `RecoveryTest.VmsReturnToTheFirstHostOfARackThatJoinsLast` failed before.
