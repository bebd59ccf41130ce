# tools6-6: three more ways in which a restored VM boots an abandoned image

**Found by** a model tester. Each needs a change of disks after the last backup, and each is open, with a `DiskRecordKnownIssueTest` that is expected to fail. No fix was built.

- **The VM was added again under another name, and then copied.** The copy deletes the old image's owner record. Keeping it would make the hook and the alias check refuse a detached disk to its next user, so it needs a new kind of record.
- **The VM was released, copied to another directory, and imported.** No supervisor saw the copy, and the import does not know the old directory. Invalidating the record at a release would refuse every restored VM that was ever released.
- **A block service VM got an overlay file.** The backup names no directory in which a record could be found.

A backup after each change of disks avoids all three.
