# known-D1 and known-B9: VMs that stay down when their host loses storage

Both were found by a model, and stay open.

**known-D1.** A host loses one NFS server, and its hung guests do not outnumber its healthy ones. They stay down until the storage returns or an operator drains the host.

Only the host's reset ends such a guest's writes. [storage-fence.md](../storage-fence.md) has the attempt to rely on the image lock, in which a killed process overwrote newer data. The reset would stop more healthy VMs than it recovers. An automatic drain would move, and for some guests restart, VMs that the manual promises not to move. No new attempt was made.

**known-B9.** A VM whose disk is outside every datastore is not moved when its host loses that storage.

A move needs evidence that another host reaches the storage; otherwise an outage of all hosts would kill every such VM. Only a declaration tells the hosts what to probe, and type `shared` covers any directory or device. `doctor` reports VMs without one.

**Still open,** and expected to fail: `StorageLossKnownIssueTest.HungGuestOnNfsIsRecoveredBesideAHealthyOne`, `StateKnownIssueTest.VmOnAVolumeLeavesAHostThatLostItsStorage`.
