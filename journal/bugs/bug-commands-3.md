# A wait failed because of an unrelated misplaced VM

**Found by** a model tester. `vm apply --wait` exited with 4 although all of its file was in effect. `host set --add-labels` and `vm set --add-tags` did the same. It was a regression from the wait for the moves that rules require.

**Cause.** The wait covered every misplaced VM of the cluster, the host or the selection, whichever rule it violated.

**Fix.** It covers the VMs that the response names, and a misplaced VM only if the change concerns a mandatory rule of that VM: the rule itself, its tag, its label or a rack. Each poll also reads the rules. A misplaced VM has `violated_rules`, so one that is stuck already does not fail the wait for a rule that it obeys. An affinity rule counts only if the VM violates an affinity rule, or one that it inherits from its group, or [runs apart from another member](bug-core7-2.md).

**What remains.** Hosts of 0.5.0 lack that field, so through them every rule of the VM counts.

**Test.** `test_wait_covers_a_misplaced_vm_only_if_the_change_is_a_cause`, and `test_wait_for_a_rule_ignores_a_vm_that_only_another_rule_displaces`, which failed before. So did `test_wait_for_an_affinity_rule_ignores_a_vm_that_its_own_rule_displaces`.
