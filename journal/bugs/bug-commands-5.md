# A repeated move was reported as failed after the VM's history was evicted

**Found by** a model tester. `vm relocate --wait` was repeated with its key after four restarts, and reported that the move did not complete.

**Cause.** The oldest retained host, by then the destination, was taken for the source.

**Fix.** If the history does not reach the move's revision, the wait reads the host's events from there. If those are evicted too, or the daemon has restarted, it still exits with 4, and says that the outcome is no longer recorded. Reporting success then could be wrong.

**Still open,** and expected to fail: `test_repeated_move_succeeds_after_its_events_are_evicted`. The state keeps no outcome of a move beyond those 12 transitions.

A repeated `host drain --wait` ignored the VMs that had left, and could succeed while one could not start. It now also waits for those that `/v1/drains` lists as moved, unless they have [run since](bug-tools4-3.md).

**Test.** `test_repeated_drain_waits_for_the_start_of_a_moved_vm` and `test_repeated_move_is_judged_by_events_after_the_history_is_evicted`.
