# placement-8: a migration restarted or suspended the boot window

- **Found by:** A model tester.
- **How it showed:** A dependent started 80 s late, or 20 s early.
- **Cause:** The window counted from the VM's last change of state.
- **Fix:** It counts from the guest's start, which feature version 2 stores.
- **Test:** `MoveConditionsTest.MigrationNeitherEndsNorRestartsTheBootWindow`.
