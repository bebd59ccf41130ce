# known-D4: an interrupted snapshot or block job needs an operator

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** After a failure during a snapshot or block job, the VM did not start until an operator named its top image.
- **Cause:** The stored `<mirror>` meant "may have switched" for the whole job, which can take hours.
- **Fix:** A `<mirror>` has `unready-epoch` while the guest cannot write its image, and a start then ignores it. libvirtd saves its status when a job becomes ready, and before it resumes the guest of an internal or memory snapshot. `StatusGate` keeps QEMU stopped until a commit or a marker has removed the attribute. `SnapshotProbe` recognizes a live memory snapshot after 500 ms, by its job's statistics.
- **Where the attribute is not trusted:** Below feature version 2, which would acknowledge its removal without storing it; after a restart of libvirtd or a lost status write; in a restored backup, whose job may have continued; and if the definition names the job's target.
- **Wrong guess:** The first version took any `<mirror>` without `ready` for unready. libvirt's source shows that it clears that attribute after the pivot, and saves the old source once more. `test_refuses_start_after_unannounced_switch_into_another_directory` failed too. The job must now be `running`.
- **Cost:** One more commit for each block job, and up to two for a memory snapshot, during which QEMU is stopped.
- **Tests:** tests/system/test_interrupted_jobs.py, and `SourceIsCurrentUntilItsJobIsReady` in tests/unit/libvirt/top_image_test.cc.

## What remains

A ready job and a disk-only snapshot switch before libvirtd's next status write. No evidence in the images decides them:

| Evidence | Why it proves nothing |
|---|---|
| Modification times | Both images are written until the pivot, and QEMU can write the source's metadata after it. |
| Contents | Equal images would decide it, but only for an idle guest, and after both were read in full. A difference does not show which one is ahead. |
| No overlay in the source's directory | A reused overlay can lie anywhere, and no status names it before the switch. |

**Still open,** and expected to fail: `test_vm_restarts_after_its_guest_ends_in_a_block_copy`.
