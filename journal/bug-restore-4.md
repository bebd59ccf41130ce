# restore-4: a restore of a current backup refuses a healthy VM

- **Found by:** a model tester.
- **How it showed:** A pending definition lacked a disk, or a new VM's template was newer than its overlay.
- **Cause:** A start cannot tell these from changes that the backup lacks.
- **Fix:** None, for lack of time. The backup must carry the running definition's disks to the supervisor.
- **Cost and limits:** Open. The check stays, because operator-3 lost data, and both errors name a remedy.

**Still open,** and expected to fail: `test_restore_of_a_current_backup_starts_a_vm_with_a_pending_change`.
