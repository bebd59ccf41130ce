# jobs-3: a new libvirtd resumes a guest while its snapshot counts as harmless

**Found by** a model tester, by reading the fix of [known-D4](bug-known-D4.md).

**Symptom.** libvirtd was killed during a memory snapshot, and `unready-epoch` stayed stored for 7.7 s more. libvirt's recovery of that job resumes the guest before it saves a status. If the disk had switched, a host failure would have booted the old image. No lost write was reproduced.

**Cause.** Nothing woke the supervisor at the exit of libvirtd.

**Fix.** During a snapshot, a thread waits for that exit. The attribute was then gone within 0.1 s, and QEMU is stopped until a commit or a marker records that.

**Cost.** One thread during a snapshot.

**Remaining.** A supervisor that gets no CPU for the whole restart of libvirtd still learns of it from the first status write.

**Test.** `StatusGateTest.ExitOfLibvirtdDuringSnapshotWakesSupervisor` failed before.
