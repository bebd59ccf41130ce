# connectors-13: `virsh snapshot-revert` fails and reboots the guest

**Found by** a model tester, with an internal snapshot of a running guest.

**Cause.** From reading: libvirt replaces QEMU, so the supervisor exits, and the daemon kills the new process.

**Fix.** None was attempted. libvirt calls no hook before it ends the old QEMU, so the revert cannot be refused in time. Supporting it needs a watchdog that attaches a second QEMU to one instance. It is open.

**Test.** `test_revert_to_an_internal_snapshot_keeps_the_guest` is expected to fail.
