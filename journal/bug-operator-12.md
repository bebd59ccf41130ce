# operator-12, lead-8: a restore started VMs that had to stay stopped

- **Found by:** a model tester (operator-12) and a model's reading (lead-8).
- **How it showed:** A restore started a VM with `ha = false` that had stopped after a fence. It also launched a VM whose adoption
  had failed, beside the original domain.
- **Cause:** The backup kept only `enabled`, which stays true for both.
- **Fix:** `Backup.inactive_vms` keeps the state, its cause and an unconfirmed adoption. It also lists a VM whose adoption or
  release is in progress, and one with `ha = false` on a revoked host. `vm enable` repeats the adoption after a restore.
- **Cost and limits:** A backup that 0.5.0 wrote lacks this information.
- **Test:** `BackupTest` and `PersistencePropertyTest`.

**Still open,** and expected to fail: `test_restore_of_an_earlier_backup_starts_no_stopped_vm`.
