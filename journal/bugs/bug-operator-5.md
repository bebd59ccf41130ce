# operator-5: a key rotation locked out a host with a slow disk

**Found by** a model tester of the operator's tools. After a restart, the host used its revoked key for good.

**Cause.** The old key was revoked before the new one's activation was on the host's disk.

**Fix.** The revocation waits for that disk.

**Test.** `test_old_key_is_revoked_only_once_the_hosts_disk_has_caught_up` failed on 0.5.0.
