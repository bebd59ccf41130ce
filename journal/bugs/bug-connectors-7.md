# connectors-7: a Ceph fence missed a disk that had been attached anew

**Found by** a model tester, on the testbed.

**Symptom.** A disk was detached and attached while `qfenced` was down. The VM counted as protected, but its fence blocklisted only the closed client.

**Cause.** An instance was inspected again only if its definition changed.

**Fix.** Each start of the daemon, and each minute, lists the clients again. If an image has none of the recorded ones, its current ones are added. None is dropped, because a client without a watch may still write.

**Second fix.** The supervisor numbers its device reports, and keeps the guest paused from the detachment until the cluster has committed the latest one.
A commit that skips a number now discards the recorded clients, and so does not let the guest continue under a barrier that misses it. The drain time applies until the next inspection,
which begins at once. An inspection names the number that preceded it, so an earlier one is refused.

**What remains.** As after any hot-plug, the guest has no second barrier for about a second. A guest of 0.5.0 has no numbers, and keeps the gap of a minute.
An operator's `virsh resume` overrules the pause while `qfenced` is down.

**Cost.** One read-only open of each image a minute.

**Tests.** `FenceIncludesTheClientOfAReopenedImage` and `UnreportedChangeOfDevicesEndsTheBarrierUntilTheNextInspection` in `tests/unit/storage`, and `test_disk_that_is_attached_again_is_not_written_before_it_is_reported`.

**Still open,** and expected to fail: `test_ceph_fence_covers_a_disk_that_is_attached_again`.
