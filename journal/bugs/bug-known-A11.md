# known-A11: one hung path ends the alias check

- **Found by:** A model's reading; a model tester reproduced it.
- **How it showed:** Two VMs wrote one disk while a third VM's storage hung.
- **Cause:** One thread resolved the paths in order, and those behind a hung one were skipped.
- **Fix:** Every 100 ms a further thread starts, with the paths that are least like the blocked ones. Only a path that itself hangs on the checking host stays unknown. Refusing the start then would let one file server block the recovery of all VMs.
- **Cost:** Up to 16 threads of a supervisor wait for hung storage, instead of one.
- **Test:** `FindsFileBetweenPathsThatHang` in tests/unit/libvirt/definition_changes_test.cc.

A file's [owner record](bug-tools2-1.md) now stands in for the hung path: a start is repeated elsewhere if the file's last writer is a VM with such a path (`OwnerRecordRevealsTheAliasOfAPathThatHangs`).
A block device behind a link on a hung file system has no record, and nothing on that host can tell it from another device.

**Still open,** and expected to fail: `AliasCheckerKnownIssueTest.RefusesTheAliasOfAPathThatHangs`.
