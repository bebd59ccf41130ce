# domains-1: A pending address of a disk missed a block copy

- **Found by** a model tester of the fixes of definitions. One of those fixes caused it.
- **Symptom.** The inventory gave a disk another server name or path. After a block copy and a host failure, the VM booted the abandoned image.
- **Cause.** A pending definition follows disks by source. The start compared its disks with the abandoned image, and took an image that it could not resolve for a different one.
- **Fix.** The record of an abandoned image lists the pending sources that may be its aliases. Each starts only if the host resolves both and finds them different, and is forgotten once the domain runs on it. The target of an aborted copy is also recorded as abandoned. Following by target again was rejected: a backup would undo an operator's change of a source.
- **Cost.** A different image is refused too if the two cannot be compared, until the operator removes the record. A network disk shows a `problem` at once; a removed path shows only at the start.
- **Test.** `tests/unit/libvirt/definition_changes_test.cc`: OtherServerAddressDoesNotStartAfterBlockCopy, OtherPathNeedsComparisonWithAbandonedImageUntilItHasRun, TargetOfAnAbortedCopyDoesNotStart.
