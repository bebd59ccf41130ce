# tools4-3: `host drain --wait` of an empty, drained host failed

**Found by** a model tester. A VM that had left the host ended elsewhere later, and the next wait exited with 4. It was a regression from [commands-5](bug-commands-5.md).

**Cause.** The wait covered every VM that an earlier drain had moved.

**Fix.** It covers one only if the VM's history shows no run on another host since.

**Test.** `test_wait_for_a_complete_drain_ignores_a_vm_that_has_ended_since`, which failed before.
