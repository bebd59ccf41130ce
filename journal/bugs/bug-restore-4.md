# restore-4: a restore of a current backup refuses a healthy VM

- **Found by:** a model tester.
- **How it showed:** A pending definition lacked a disk, or a new VM's template was newer than its overlay.
- **Cause:** A start cannot tell these from changes that the backup lacks.
- **Fix:** The running guest's disk record has a digest of its pending definition's images. A restored definition with that digest starts, as it would have in the replaced cluster.
- **Cost:** A pending change rewrites the record.
- **Tests:** `test_restore_of_a_current_backup_starts_a_vm_with_a_pending_change`, `RestoredVmMayLackOnlyTheDisksThatItsPendingDefinitionLacked`.
- **Remaining:** A template that is newer than its overlay looks exactly like a commit that the backup lacks. The refusal stays, because operator-3 lost data, and it names `touch` as the remedy. `CommittedOverlayWithoutARecordIsRefusedByItsTime` shows it.

**Still open,** and expected to fail: `RestoredCloneStartsOnATemplateThatIsNewerThanItsOverlay`.
