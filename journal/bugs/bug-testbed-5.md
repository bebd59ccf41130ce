# testbed-5: an emulated launch misses P3 on a slow machine

**Found by** the quick suite. `iscsi cluster-stall power-loss` issued its start after 49.9 s, as usual, but the guest wrote only after 124.9 s.
The same case had taken 82.8 s some hours earlier. At a load average of about 100, three cases needed 150 s or more. It is a case of [known-D9](bug-known-D9.md).

**Causes.** The hosts run under software emulation with one vCPU, on a VM whose speed varies; libvirt runs AppArmor's profile compiler four times for each launch.
But qfence has a share too. At a load average of about 35, a launch took 81.3 s through qfence and 46.6 s without it on Ceph, and 76.3 s against 44.6 s on NFS.
`qfenced` and its helpers had used 110 s of CPU time on that NFS host, at ten times libvirtd's weight. Which of them did was not traced.
On iSCSI, at a load average of 50 to 190, a launch timed out and was repeated, and took 339.5 s against 81.1 s. The suites would not excuse that.

**Fix.** None was attempted beyond [testbed-4](bug-testbed-4.md). It is open.

**Expected failure.** Such a run still fails. If P3 is its only violation and its guest is a boot sector, it then launches the same domain on a host
without `qfenced`. The suites expect the failure if that control took over 35 s and at least 40% of the recovery's launch, and the recovery's start was issued within 85 s. A first rule excused only the
control's own excess over 35 s; it was dropped after the measurement above, because the machine's slowness multiplies qfence's share too.

**Cost.** The quick suite is looser: it used to accept no failure, and on a slow machine it could now accept a bug like testbed-4. The control is one
launch, a few minutes after the recovery, so a change of the machine's speed between them gives a wrong verdict in either direction.

**Tests.** `test_slow_control_launch_explains_only_a_late_restart`, `test_slow_control_launch_explains_no_late_start`.
