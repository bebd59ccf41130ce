# One failure to create a thread ended the program

**Found by** a model, on a machine with exhausted process ids. A supervisor's exit also kills its guest.

**Cause.** `start_thread` treated a temporary error as permanent.

**Fix.** It retries for 5 s, which blocks its caller. A longer shortage still ends the program with status 2.

**Test.** `ProgramSurvivesTemporaryFailureToCreateThread`, which failed before.

**Still open,** and expected to fail: `test_daemon_outlasts_a_shortage_of_threads`.
