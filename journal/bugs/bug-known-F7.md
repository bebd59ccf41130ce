# known-F7: a Ceph recovery took 181 s

**Found by** a model's fault test. QEMU needed 90 s of that, once, under load.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.

**Attempts.** No Ceph recovery was repeated. See [known-D9](bug-known-D9.md) for a launch.
