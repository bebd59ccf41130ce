# testbed-5: an emulated launch misses P3 on a slow machine

**Found by** the quick suite. `iscsi cluster-stall power-loss` issued its start after 49.9 s, as usual, but the guest wrote only after 124.9 s.
The same case had taken 82.8 s some hours earlier. At a load average of about 100, three cases needed 150 s or more.

**Cause.** The hosts run under software emulation with one vCPU, and the test machine is a VM whose speed varies. Between the start and QEMU's first
second lay 40 s, with four runs of AppArmor's profile compiler.

**Open.** A slow launch does delay a recovery, and the README says so. Such a run still fails. If P3 is its only violation and its guest is a boot sector, it then launches the same
domain with `virsh` on a host without `qfenced`. The suite counts it as an expected failure only if that launch and the recovery's own exceeded the usual 35 s by at least the
recovery's excess. A delay that `qfenced` causes, as in [testbed-4](bug-testbed-4.md), is absent from that launch, and still fails the suite.

**Cost.** The quick suite is looser: it used to accept no failure. The control is one launch, a few minutes after the recovery, so a change of the
machine's speed between them gives a wrong verdict in either direction.

**Test.** `test_slow_control_launch_explains_only_its_own_delay`.
