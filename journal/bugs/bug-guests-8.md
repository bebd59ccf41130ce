# A stop killed a migration's source without a shutdown

**Found by** a model tester. `vm disable` during a migration, or a host's shutdown after a failed one, killed QEMU within a second.

**Cause.** The watchdog and the agent treated a source that had not been told to resume like a paused target.

**Fix.** The source gets its shutdown request, and is resumed under a usable lease, which cancels the transfer. The watchdog never reports it as migrated afterwards, so its target never runs.

**Test.** `MigrationSourceIsResumedAndShutDown` and `SourceOfFailedMigrationGetsItsShutdownTimeout`, which failed before.
