# guests6-1: a snapshot with a shared overlay ended the pin of a local disk

**Found by** a model tester. After its host's failure, the VM ran with its overlay on another host's copy of the base.

**Cause.** A pin counted only while a top image was in its directory.

**Fix.** It also counts while a `<backingStore>` there is a former top image, and the hosts keep probing that directory. Pinning every backing image was rejected: a shared clone of a template that each host has locally would no longer be recovered.

**Cost.** A pin records its VM's images ([disks7-1](bug-disks7-1.md)).

**Test.** `OverlayOnSharedStorageKeepsThePin`, which failed before, and the tester's script.

**Still open** for a local base that the XML does not name, that the VM already had when it was added or upgraded, or that is not in the one directory that its pin records. Nothing tells such a base from a template.
`KnownIssueOverlayWithoutBackingStoreKeepsThePin` is expected to fail.
