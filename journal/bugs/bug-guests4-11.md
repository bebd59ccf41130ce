# guests4-11: an inserted CD-ROM image prevents the recovery

**Found by** a model tester. After `virsh change-media` with a file in a host's local directory, every start elsewhere failed, and the VM had no `problem`.

**Cause.** The medium was stored as mandatory.

**Fix.** An inserted file is stored with `startupPolicy='optional'`. A medium that the operator's XML names keeps its policy.

**Cost.** A host that lacks the file starts the guest with an empty drive. **Test.** `LiveDevicesTest.InsertedMediumIsOptionalAndItsEjectionIsFollowed`, which failed before the fix.
