# known-A2: QEMU continued while libvirtd hung in a status write

**Found** by a model's reading. A model tester lost writes with it, by also pausing the supervisor and failing the host.

**Cause.** The gate gave up after 5 s, because it could not tell a dead libvirtd from a hung one. A hung one then switched
the disk before the supervisor had read the status. The file that a dead one left also kept the gate open for the next write.

**Fix.** libvirtd holds a lock on `driver.pid`. QEMU stays stopped until the write ends or that lock's holder changes.
Reading the unfinished file and continuing QEMU if it is harmless was rejected: no lease blocks the write that follows it.

**Cost.** A libvirtd that hangs inside a status write stops that one guest until it continues or is killed. One that dies
there now stops it for 0.2 s instead of 5 s.

**Tests.** The two tests of `StatusGateTest` on a libvirtd that hangs or dies in its write. Both failed before.
