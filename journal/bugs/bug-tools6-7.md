# tools6-7: a VM on a local block device boots another host's device

**Found by** a model's reading, and reproduced by a model tester with one loop device for each host under one path. By its code, 0.5.0 has it too.

**Cause.** Only files and pools get a pin. A host reports of a block device only whether its path exists.

**Attempt.** Presuming each block device local, like a directory, pinned this VM. It also pinned every VM on a SAN (`VmOnAnUndeclaredSanRecovers` failed), so it was removed.

**Why it is open.** A host cannot tell locality from the transport: SAS, RAID controllers, NVMe and virtio all have shared forms, and DRBD shares local disks. A fix must compare the devices' identities across hosts, which needs a new record for each disk.

**Test.** `KnownIssueVmOnALocalLogicalVolumeWaitsForItsHost` is expected to fail. A `required-location` rule avoids the bug.
