# migrations-4: `virsh blockpull` crashed a managed guest

**Found by** a model tester. Repeated snapshots and pulls crashed each guest's QEMU within 17 rounds. 0.5.0 did not; the check of libvirt's status against QEMU caused it.

**Cause.** Two faults together:

- `query-named-block-nodes` crashes QEMU between the end of a pull job and its dismissal (QEMU issue 3149). The supervisor sent it to confirm each doubtful status.
- The status was doubted in plain use. libvirt unlinks its temporary file also after a successful rename, which could remove the gate's next file. The gate counted that as a lost write.

**Fix.** The nodes are listed only if a disk differs from the status, and never while a pull job exists, also in the conversion to native I/O. One unlink within a second after a completed write is no lost write.

**Cost.** After libvirtd has forgotten a switch, the correction waits for a running pull.

**Related.** That unlink woke no supervisor, so no lease held libvirt's next write. The gate now watches for it. A window remains until the supervisor is scheduled; nobody has reproduced a loss through either. `HoldsNextWriteBeforeSupervisorHasSeenTheUnlink` shows it, and is expected to fail.
An unlink of a missing file leaves no trace, so the gate cannot wait for it. Two other fixes were rejected on paper. A kernel signal that stops QEMU at the unlink cannot be told from the watchdog's SIGSTOP. Waiting until libvirtd's threads sleep would stop each guest for as long as libvirtd is busy, or hangs on storage.

**Tests.** `test_repeated_pulls_restart_no_guest`, `NativeIoTest.WaitsUntilAPullJobIsDismissed` and `StatusGateTest.UnlinkAfterCompletedWriteWakesSupervisorAndLosesNoStatus` failed before the fix.
