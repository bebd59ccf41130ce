# A wait failed because of an unrelated misplaced VM

**Found by** a model tester. `vm apply --wait` exited with 4 although all of its file was in effect. `host set --add-labels` and `vm set --add-tags` did the same. It was a regression from the wait for the moves that rules require.

**Cause.** The wait covered every misplaced VM of the cluster, the host or the selection, whichever rule it violated.

**Fix.** It covers the VMs that the response names, and a misplaced VM only if the change concerns a mandatory rule of that VM: the rule itself, its tag, its label or a rack. Each poll also reads the rules. The API does not say which rule a VM violates, so a VM that is stuck already still fails the wait for another mandatory rule on it, unless that rule lists its host or rack and has no labels.

**Test.** `test_wait_covers_a_misplaced_vm_only_if_the_change_is_a_cause`.
