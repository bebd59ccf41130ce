# disks7-7: a commit or a rename unpinned a local base that held the VM's writes

**Found by** a model tester. The VM failed over onto another host's obsolete base. The fix of [disks7-1](bug-disks7-1.md) caused it.

**Cause.** Only a former top image counted as written.

**Fix.** Once a backing image in the pinned directory counts as written, all of them do. So do those that an edit leaves there in place of the VM's top image.

**Cost.** A template in that directory keeps the pin after two stacked local overlays, or after an edit that moves its local overlay to shared storage. The VM must then be removed and added again.

**Tests.** `CommitOfAWrittenImageIntoItsBaseKeepsThePin`, `EditThatRenamesTheDiskToABackingImageKeepsThePin`, and the tester's script, which failed before.
