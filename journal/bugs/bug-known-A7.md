# known-A7: a dead daemon's registration could readmit a fenced host after 130 s

**Found by** a model's reading. It was not reproduced on a target.

**Cause.** A new daemon assumed that its predecessor's REGISTER ends within 130 s, which is only iSCSI's default timeout. The death of the helper alone started no such wait at all.

**Fix.** A helper holds an advisory lock on the path's device node during a registration. `SG_IO` waits uninterruptibly, so a killed helper keeps the lock until the kernel has ended the command. A new helper keeps `is_registering` set while it finds such a lock, so no fence counts in that time, whatever the transport's timeout is.

**What remains.** A fabric that delivers a command after the host's kernel has given it up, and after the 130 s, cannot be observed. Self-fencing then remains the only barrier.

**Test.** `RegistrationIsPendingExactlyWhileTheKernelHasItsCommand` in `tests/unit/storage`, with a substitute for `ioctl`.
