# clients-13: `rule add --wait` did not wait

**Found by** a model tester. It exited with 0 with 20 VMs on the forbidden host.

**Cause.** Rule commands and `host set` had no probe. The other probes took a running VM for done, also if a new rule, label or tag required it to move.

**Fix.** A VM's document has `misplaced`. These commands wait until no affected VM is misplaced and each runs again, and fail if nothing moves for 10 s. The response's `moved` now comes from the applied entry, so load no longer omits it.

**Test.** `tests/system/test_command_outcomes.py`
