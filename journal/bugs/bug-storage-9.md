# storage-9: a stall killed each NFS guest that once had an I/O error

**Found by** a model tester, on the testbed. Three guests were killed 90 s after their last error.

**Cause.** The freeze took QEMU's `io-status` for the present state. `cont` resets it only for disks that the monitor owns, and those of `-blockdev` belong to their devices.
The count of failed writes, which covers `error_policy='report'`, is never reset either. The same mistake hid failures: an old `nospace` masked every later error,
and libvirt's default policy reports errors without changing `io-status`.

**Fix.** `WriteFailureTracker` dates both records. `io-status` is ignored if the guest has run for the last 60 s, QEMU is not in the state `io-error`, and no I/O error event arrived during the drain.
The counts are sampled every 30 s, only for guests with a disk whose errors do not pause them.

**Rejected.** The run state alone misses a write that fails during `stop`. A libvirt event loop would also turn on keepalives for every connection of a supervisor that can be stopped.

**What remains, on purpose.** The kernel may still hold a write that failed in the last 60 s (90 s for a reported one), so that guest is not drained. Nor is one with an older error that was paused
in that time, because a failure during a pause has no date. On a file server it is killed: blocking it would keep all of the host's locks from their successors.

**Cost.** Those samples mark the domain as tainted by a monitor command, as a freeze does.

**Test.** `tests/system/test_failed_writes.py`, which failed before.
