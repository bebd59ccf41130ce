# tools4-8: an export from before a release and a block commit is accepted

**Found by** a model tester. After `vm release`, `blockcommit --pivot` and `import libvirt`, an older export was accepted, and the guest booted the obsolete overlay.

**Cause.** The import inferred a switch from gaps in libvirt's image indexes, but ignored those of read-only disks and backing images. It then kept the revision, and an equal revision skips the comparison of the disks.

**Fix.** A domain that has a revision from a release always gets a much higher one at its import, so every earlier XML is compared. For other domains, the indexes of all images count.

**Cost.** After such an import, a deliberate change of disks needs a new export. **Test.** `test_export_from_before_a_release_and_a_block_commit_is_refused`; both cases failed before the fix.
