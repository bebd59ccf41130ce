# guests-21, guests-22: a migration mishandles a guest that does not run

- **Found by:** A model tester.
- **How it showed:** A drain resumed a paused or panicked guest, even if the migration failed. A guest that was suspended to RAM stayed in `starting`.
- **Cause:** Every migration ended with a resume, which libvirt refuses for a suspended guest.
- **Fix:** The source refuses to migrate such a guest, names the remedy, and reports `running` without a resume.
- **Cost:** A drain leaves such a guest on its host until it is resumed or relocated.
- **Test:** `test_migration_does_not_resume_a_stopped_guest` in tests/system/test_migration_endings.py.
