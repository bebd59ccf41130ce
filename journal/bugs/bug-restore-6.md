# restore-6: the CLI of 0.5.0 took no backup during an upgrade

- **Found by:** a model tester.
- **How it showed:** It refused `format_version=2` from the first upgraded host.
- **Cause:** The fix of operator-20 ignored the feature version.
- **Fix:** Backups have version 1 below feature version 2.
- **Cost and limits:** The CLI of 0.4.0 accepts those, as it does the backups of 0.5.0.
- **Test:** `BackupTest.EarlierReleasesRefuseABackupWithADatastore`.
