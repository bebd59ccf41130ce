# tools6-8: an old export can have the revision of a VM that was added again

**Found by** a model tester. The VM was removed, added without qfence's metadata, and copied again. An export from before had the same revision, so it was accepted, and the guest booted its abandoned image.

**Cause.** The count starts at 0 again, and an XML with the VM's own revision may name any disk.

**Open.** No fix was built. It needs a digest of the images beside the revision, which changes each stored definition after a snapshot. Adding the VM with the output of `vm export` keeps its revision, and avoids the bug.

**Test.** `ExportFromBeforeASecondAdditionIsRefused` is expected to fail.
