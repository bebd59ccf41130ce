# core3-6: an event log that failed to open stayed off

**Found by** a model tester of the fixes. This was a regression from [core2-6](bug-core2-6.md).

**Cause.** Its path was kept only after a success.

**Fix.** SIGHUP opens it, and lost rows are logged until then.

**Test.** `EventLogTest.ReopeningEndsAFailureOfTheFirstOpen` failed before.
