# core4-4: a reboot restarted a migratable VM after any aborted migration

**Found by** a model tester of the core, in 0.5.0 too. The abort was a cancellation long before, or the shutdown of the migration's target.

**Cause.** A shutdown attempted no migration for a VM whose cause was `migration_aborted`, and a running VM keeps that cause.

**Fix.** A shutdown gives up only after an abort of its own, and once the VM has used its two attempts, as in a drain. Between the attempts, it waits for the source to confirm that the guest runs.

**Cost.** A VM that cannot migrate delays the reboot by 10 s and a second attempt, within the 15 minutes. Earlier failures on the same host still count, so they can leave only one attempt.

**Tests.** `EvacuationTest.ShutdownMigratesAVmWhoseEarlierMigrationWasCancelled` and `ShutdownTest.AttemptsTwoMigrations` failed before.
