# ci-5: the test of an earlier backup's restore reported a false P2 violation

**Found by** a CI run. In `test_restore_of_an_earlier_backup_starts_only_ha_vms[0.4.0]`, `db` restarted on another host 10.8 s after its old host had lost power, with an 8 s lease.

**Cause.** The restored cluster numbers incarnations from 1 again, so the checker compared that start with the lease that the old host's successor had just renewed. It passed whenever the VM returned to the same host.

**Fix.** The test pins its VMs with rules. Its assertions and the checker are unchanged. The checker still cannot judge a move across a restore.
