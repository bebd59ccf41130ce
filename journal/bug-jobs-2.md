# jobs-2: a block copy overwrites the disk of a VM that has no host

**Found by** a model tester, with `blockcopy --reuse-external` onto the file of a queued or disabled VM. 0.5.0 does the same.

**Cause.** The guard of [guests-5](bug-guests-5.md) reads `list_active_disks`, which omits such VMs.

**Fix.** None was attempted yet. It is open.

**Test.** `test_block_copy_does_not_overwrite_the_disk_of_a_disabled_vm` is expected to fail.
