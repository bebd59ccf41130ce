# operator-12, lead-8: a restore started VMs that had to stay stopped

- **Found by:** a model tester (operator-12) and a model's reading (lead-8).
- **How it showed:** A restore started a VM with `ha = false` that had stopped after a fence. It also launched a VM whose adoption
  had failed, beside the original domain.
- **Cause:** The backup kept only `enabled`, which stays true for both.
- **Fix:** `Backup.inactive_vms` keeps the state, its cause and an unconfirmed adoption. It also lists a VM whose adoption or
  release is in progress, and one with `ha = false` on a revoked host. `vm enable` repeats the adoption after a restore.
- **Backups of 0.5.0 and 0.4.0** lack this information. Every VM with `ha = false` in one stays stopped, as after any fence, and the restore names it.
- **Cost:** Those that were running need `vm enable`.
- **Test:** `BackupTest`, `PersistencePropertyTest` and `test_restore_of_an_earlier_backup_starts_only_ha_vms`.

**Still open,** and expected to fail: `test_restore_of_an_earlier_backup_starts_no_failed_vm`. In such a backup, an HA VM in `error` equals a running one, and `adopt_host`
remains after a successful adoption. Only stopping every HA VM would cover them; [that attempt](bug-known-A5.md) refused ordinary restores.
