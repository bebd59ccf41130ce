# known-C10: stopping the watchdog kills its VMs

**Found by** a model's reading. So does the shutdown of a host without a majority.

**Cause.** No VM may outlive its watchdog, and only the daemon hands VMs over.

**Fix.** None was attempted yet. It is open.

**Test.** `test_stop_of_the_watchdog_kills_no_vm` is expected to fail. The shutdown has none.
