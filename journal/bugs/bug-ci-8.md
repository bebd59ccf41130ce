# ci-8: a test's listing of /proc failed when an unrelated process exited

**Found by** a CI run. `test_lab_killed_at_any_stage_leaves_no_process[60]` raised `ProcessLookupError`.

**Cause.** `Path.glob("[0-9]*/environ")` calls `stat` on each match, outside the test's `suppress(OSError)`, and ignores `ENOENT` but not `ESRCH`.

**Fix.** Both such listings now match only the process directories, and open `environ` inside the suppression. `test_failed_writes.py` likewise skips
a descriptor that closes during its listing. No assertion changed.

**Test.** None forces the race. It did not recur in 414 listings beside two loops of short processes.
