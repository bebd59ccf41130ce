# guests4-1: a VM on a new volume of a shared pool is not recovered

**Found by** a model tester. Each other host's start failed with "Storage volume not found" until `virsh pool-refresh`. 0.5.0 has it too.

**Cause.** libvirt lists a pool's volumes only at its start and at a refresh.

**Fix.** A start refreshes each pool that lacks one of the VM's volumes. A lock lets the starts of one recovery share that refresh.

**Cost.** Such a start waits while libvirt opens every volume of the pool. See also [disks5-7](bug-disks5-7.md).

**Test.** `test_vm_on_a_new_volume_fails_over_and_keeps_its_disk_from_another_vm` in tests/system/test_pool_volumes.py.
