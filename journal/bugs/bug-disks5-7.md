# disks5-7: a failed refresh stops a pool on every host

**Found by** a model tester, with one truncated qcow2 file in the pool. No VM on that pool was recovered afterwards. The fix of [guests4-1](bug-guests4-1.md) caused it.

**Cause.** libvirt stops a pool whose refresh fails, and the start was repeated on each host.

**Fix.** That failure is final, and its reason names the pool and the host. A migration's target no longer refreshes, because a drain would try other targets too.

**Cost.** The VM waits for an operator. A live migration needs a listed volume, as in 0.5.0.

**Remaining.** Each VM with an unlisted volume can still stop a damaged pool on one host.

**Test.** `test_failed_refresh_stops_the_pool_on_one_host_only` failed before.

**Still open,** and expected to fail: `test_failed_refresh_stops_no_pool`.
