# known-B1: a VM whose QEMU had been killed was shown as plainly running

**Found by** a model's fault campaign, for about 10 s after a storage stall.

**Cause.** From reading: a host withholds the report of a stop for `io_drain_ms`, and said nothing meanwhile.

**Fix.** It reports the guest state `stopped` at once. That costs one commit before the drain starts. The campaign's other sighting, of 0.5 s, was not traced.

**Test.** `ExitedGuestTest.IsNotPlainlyRunningWhileItsIoDrains` failed before. The campaign was not repeated.

**Still open.** The testbed's `random-reads-after-stall` showed two VMs without storage as plainly running just after the cluster links returned, in its only run.
