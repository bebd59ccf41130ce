# disks7-1: a shared clone of a local template stayed pinned after a backup

**Found by** a model tester. One temporary overlay in the template's directory ended the VM's recoveries for good. The fix of [guests6-1](bug-guests6-1.md) caused it.

**Cause.** Any backing image in the pinned directory kept the pin.

**Fix.** The pin records the VM's top images, and keeps those that become backing images. Only they count.

**Cost.** One new field in the state and in backups.

**Test.** `TemporaryOverlayBesideATemplateLeavesNoPin`, and the tester's script, which failed before.
