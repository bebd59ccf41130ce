# guests4-6: the hook admits a copy that names a VM's disk as a volume

**Found by** a model tester, also with a copy that has the path of a VM's volume. Without image locks, both guests wrote. 0.5.0 has it too.

**Cause.** The hook and `qfenced` resolved only paths, because the hook must not call libvirtd.

**Fix.** Both add the path of each volume from its pool's definition, as in [guests4-4](bug-guests4-4.md).

**Cost.** The hook reads one small file for each volume of the VMs.

**Remaining.** Pools that this host lacks, and those of type `scsi`, `mpath` or `disk`.

**Test.** `test_hook_compares_volumes_with_paths` failed before.

**Still open** for the reason in guests4-4, whose expected failure `RefusesThePathOfAnUnlistedVolumeOfADiskPool` tests the derivation that the hook shares.
