# connectors-7: a Ceph fence missed a disk that had been attached anew

**Found by** a model tester, on the testbed.

**Symptom.** A disk was detached and attached while `qfenced` was down. The VM counted as protected, but its fence blocklisted only the closed client.

**Cause.** An instance was inspected again only if its definition changed.

**Fix.** Each start of the daemon, and each minute, lists the clients again. If an image has none of the recorded ones, its current ones are added. None is dropped, because a client without a watch may still write.

**What remains.** If a running daemon sees neither step, the new client is unrecorded for up to a minute. If the host fails before its daemon has started again, it is never recorded. Self-fencing is then the only barrier.

**Cost.** One read-only open of each image a minute.

**Test.** `FenceIncludesTheClientOfAReopenedImage` in `tests/unit/storage`.

**Still open,** and expected to fail: `test_ceph_fence_covers_a_disk_that_is_attached_again`.
