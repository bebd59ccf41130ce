# tools5-7: a repeated drain fails once failed starts fill a VM's history

**Found by** a model tester. It is the rest of [tools4-3](bug-tools4-3.md).

**Cause.** The history has 12 transitions. Without a run among them, the VM looks like one that the drain took down.

**Why it stays open.** Success in that case would hide a VM that never started after the drain.

**Test.** `test_repeated_drain_ignores_a_vm_whose_history_has_only_failed_starts` is expected to fail.
