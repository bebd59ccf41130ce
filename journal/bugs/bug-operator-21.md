# operator-21, known-A15: two restores got equal or decreasing epochs

- **Found by:** a model tester (operator-21) and a model's reading (known-A15).
- **How it showed:** Two restores within the backup's generation ran a VM at one epoch. A restore after one with a later clock ran
  it at a lower epoch.
- **Cause:** The floor was constant within that generation, and nothing but the clock ordered two restores.
- **Fix:** The floor also grows with the time there. Each restore stores its floor in `.qfence-epoch-floor` beside the backup, and
  the next one starts a generation above it. If that file was lost, a disk record with a higher epoch refuses the start, as the
  block service does. Waiting for the next generation was rejected, because it does not help with a wrong clock.
- **Cost and limits:** With a copy of the backup elsewhere, a clock that was set back, and a VM without a disk record, nothing
  shows the earlier restore. No fix is possible: the two restores then share only the backup, and each could be the earlier one.
  No storage compares the epochs of such a VM, so no write depends on them.
- **Test:** `RestoredEpochTest`, `DiskRecordTest.RestoreWithAnEarlierClockStartsNothing` and `test_restore_safety.py`.

**Still open,** and expected to fail: `test_restore_of_a_copied_backup_exceeds_the_earlier_epochs`.
