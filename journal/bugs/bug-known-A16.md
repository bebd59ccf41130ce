# The kernel kept sending the writes of a crashed QEMU

**Found by** a model's reading. A mock guest reconnected, filled its socket and exited. Its connection was never reset.

**Cause.** Only the sockets that existed when the watchdog attached or signalled QEMU had a zero linger.

**Fix.** The watchdog remembers QEMU's peers. After an exit that it did not cause, and before it reports the stop, it destroys each orphaned socket with unsent data to one of them, or to any Ceph port if QEMU used one.

**Test.** `CrashDiscardsUnsentWritesOfReconnectedGuest`, which failed before, and `DiscardsUnsentDataOnlyForPeersOfExitedProcess`.

**Later.** A model's reading found that a reconnection to another address of a server was missed. Any address now matches on a port that QEMU has used, which also discards other programs' orphaned data for that port. Test: `DiscardsUnsentDataForAnotherAddressOfStorageServer`.

**Without `CONFIG_INET_DIAG_DESTROY`,** the failure was ignored, and only the drain time applied. The watchdog now looks for such sockets in `/proc/net/tcp` once a second,
and reports the stop only when none is left. Until then the instance counts as alive, so a host that loses its lease is blocked or reset.
The cost on such a kernel is a restart that waits for the storage or for TCP's timeout, while the VM is still shown as running.
Test: `CrashIsNotReportedWhileTheKernelHasUnsentWrites`, in which the watchdog lacks the capability instead.
