# flaky-3: a migration test assumed that the transfer begins within 2 s

**Found by** `./run test` on two contended cores. `test_guest_keeps_running_if_libvirtd_dies_during_capped_transfer` found auto-converge disabled on the source.

**Cause.** The test asked 2 s after the target's QEMU had appeared. libvirt sets the capability later, when the target is ready.

**Fix.** The test waits until QEMU reports an active transfer. It then checks QEMU's bandwidth limit, which it used to infer from the sleep.

**Failed attempt.** With one `virsh` for each query, the transfer ended before a starved test had seen it. One `virsh` now sends all three. The test still needs an answer within the transfer's 4 s or so.
