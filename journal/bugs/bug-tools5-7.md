# tools5-7: a repeated drain fails once failed starts fill a VM's history

**Found by** a model tester. It is the rest of [tools4-3](bug-tools4-3.md).

**Cause.** The history has 12 transitions. Without a run among them, the VM looks like one that the drain took down.

**Fix.** The wait then looks for the last run in the answering host's events, unless these are stale.

**What remains.** The run can have left the events too: after 8,192 others, 100 of that VM, or a daemon's restart. The wait still exits with 4 then. Nothing records the run any more,
and success would hide a VM that never started after the drain.

**Test.** `test_repeated_drain_finds_the_last_run_in_the_events` failed before. `test_repeated_drain_ignores_a_vm_whose_history_has_only_failed_starts` is expected to fail.
