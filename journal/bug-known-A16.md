# The kernel kept sending the writes of a crashed QEMU

**Found by** a model's reading. A mock guest reconnected, filled its socket and exited. Its connection was never reset.

**Cause.** Only the sockets that existed when the watchdog attached or signalled QEMU had a zero linger.

**Fix.** The watchdog remembers QEMU's peers. After an exit that it did not cause, and before it reports the stop, it destroys each orphaned socket with unsent data to one of them, or to any Ceph port if QEMU used one. Without `CONFIG_INET_DIAG_DESTROY`, only the drain time applies, as before.

**Test.** `CrashDiscardsUnsentWritesOfReconnectedGuest`, which failed before, and `DiscardsUnsentDataOnlyForPeersOfExitedProcess`.

**Later.** A model's reading found that a reconnection to another address of a server was missed. Any address now matches on a port that QEMU has used, which also discards other programs' orphaned data for that port. Test: `DiscardsUnsentDataForAnotherAddressOfStorageServer`.
