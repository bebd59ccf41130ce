# tools6-2: an old inventory undid the correction of an uncertain top image

**Found by** a model tester. After a restore, the operator corrected the disk as the error asked. The next `vm apply` of an earlier inventory was accepted, and the guest booted its obsolete image.

**Cause.** Only a change that qfence followed raised the devices' revision. After a restore, the replaced cluster's exports also had the revisions that the new cluster reached next.

**Fix.** An edit that changes the top images of a VM in that error raises the revision by 100,000. Raising it at every edit was rejected, because an operator's own inventory could then change a disk only once.

**Cost.** A further change of that VM's disks needs the output of `vm export`. Needs feature version 2.

**Test.** `CorrectionOfAnUncertainTopImageOutdatesOtherInventories`, which failed before, and the tester's script.

**Still open** if the VM is disabled when it is corrected, as after `restore --disable`, because that edit equals any other. `FollowedDisksKnownIssueTest.CorrectionOfADisabledVmOutdatesOtherInventories` is expected to fail.
