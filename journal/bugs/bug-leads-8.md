# leads-8: a completed backup of an idle disk blocks the recovery

- **Found by:** A model tester.
- **How it showed:** After a snapshot and its commit, a host crash left the VM in `error` with an uncertain top image.
- **Cause:** A committed overlay is older than its base only after the guest's next write.
- **Fix:** Once a switch is stored, the supervisor updates the modification time of each top image.
- **Cost:** That time changes without a write.
- **Test:** `test_restarts_after_the_backup_of_an_idle_disk` in tests/system/test_disk_switches.py.
