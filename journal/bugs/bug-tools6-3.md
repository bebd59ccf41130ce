# tools6-3: a restored cluster refused a newer export as an older one

**Found by** a model tester. The refusal claimed that the export predated the VM's disks, although the reverse was true.

**Cause.** A higher revision was treated like a lower one.

**Fix.** The refusal now says that this cluster does not record the change, and how to apply it. It stays a refusal: a higher revision is not always newer, because a restore, or the removal and addition of a VM, restarts the count.

**Cost.** None. **Test.** The last assertion of `CorrectionOfAnUncertainTopImageOutdatesOtherInventories`, which failed before.
