# disks5-12: a migration to a host that has not listed the VM's volume fails

**Found by** a model tester. `vm migrate` or a drain fails with "Storage volume not found", and the guest stays on its source. 0.5.0 does the same.

**Cause.** libvirt lists a pool's volumes only at its start or a refresh, and a migration's target does not refresh.

**Attempt.** The first fix of [guests4-1](bug-guests4-1.md) refreshed there too. A refresh that fails on one damaged file stops the pool, and the retries did that on every host ([disks5-7](bug-disks5-7.md)), so it was removed.

**Open.** `virsh pool-refresh` on the target avoids it. `test_vm_migrates_to_a_host_that_has_not_listed_its_volume` is expected to fail.
