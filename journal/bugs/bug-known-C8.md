# known-C8: a daemon that is killed inside an `fsync` keeps its ports

**Found by** a model's reading. Its successor cannot start, so a stalled state disk costs the host its lease.

**Cause.** The kernel closes a process's sockets only once each of its threads has left its uninterruptible call.

**Fix.** In part. After SIGTERM, the lease thread renews until that call ends; see [core-7](bug-core-7.md). SIGKILL ends that thread at once, and stays open.

**Test.** `test_host_keeps_its_lease_while_a_killed_daemon_holds_its_ports` is expected to fail.
