# guests4-4: a second VM gets a volume that its host's pool has not listed

**Found by** a model tester. A VM with the path of another VM's volume passed the alias check, and took the disk at that VM's next restart.

**Cause.** The check asked libvirtd for the volume's path, and took each failure for "no such disk".

**Fix.** `derive_volume_path` reads the pool's definition, which needs neither libvirtd nor a refresh. It covers directory, file system, LVM, ZFS and iSCSI pools. For the other types the check still asks libvirtd.

**Cost.** None.

**Remaining.** A host that lacks the pool cannot tell where its volumes are. Nor can one whose `scsi`, `mpath` or `disk` pool has not listed the volume.

**Test.** `test_vm_on_a_new_volume_fails_over_and_keeps_its_disk_from_another_vm` failed before.

**Still open,** and expected to fail: `RefusesThePathOfAnUnlistedVolumeOfADiskPool`. A derived path would not help: those pools name a volume by a number that differs between hosts, such as `sdb1` or `dm-3`, so it could be another disk's.
