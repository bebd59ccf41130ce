# operator-20: the CLI of 0.4.0 dropped a backup's datastores

- **Found by:** a model tester.
- **How it showed:** It restored a backup of 0.5.0 without a warning, and the new cluster claimed no storage.
- **Cause:** `format_version` stayed 1, and protobuf ignores unknown fields.
- **Fix:** A backup has version 2 if it holds a datastore, an inactive VM, a local disk's pin, a drained host or a rule that 0.4.0 lacks. Earlier
  releases refuse it.
- **Cost and limits:** The CLI of 0.5.0 refuses such a backup too, also when it takes one, so it must be upgraded with the hosts.
- **What remains:** A backup of 0.5.0 and the released CLIs are fixed inputs, so no change here affects them. A backup during the upgrade keeps version 1,
  because the cluster may still return to 0.5.0, and would then have no backup that it can restore.
  It lists each inactive VM as disabled, so that no earlier CLI starts one, and `InactiveVm.is_enabled` keeps the true value. The CLI of 0.4.0 still drops its datastores,
  and both drop the pins of local disks; `test_earlier_cli_refuses_a_backup_with_a_datastore` is expected to fail.
- **Test:** `BackupTest.EarlierReleasesRefuseABackupWithADatastore` and `EarlierReleasesReadAnInactiveVmAsDisabled`, and `LocalDiskTest.EarlierReleasesRefuseTheBackup`.
