# core7-2: the wait for an affinity rule succeeded while its VMs ran apart

**Found by** a model tester. It was a regression from the last fix of [commands-3](bug-commands-3.md). Both VMs were already misplaced by a location rule.

**Cause.** A misplaced VM binds no peer, so neither VM had the affinity rule in `violated_rules`.

**Fix.** An affinity rule also counts if its members are on different hosts.

**Test.** One case of `test_wait_for_an_affinity_rule_ignores_a_vm_that_its_own_rule_displaces` failed before. The tester's script passes.
