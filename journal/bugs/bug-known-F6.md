# known-F6: the full testbed suite has never passed

**Found by** a model's fault test. 47 of 55 scenarios and 3 of 8 random runs passed ([review-campaigns-0.5.md](../review-campaigns-0.5.md)).

**Cause.** Several: known-D4, D6, D9 and F1, and a reset host that hung in its boot, where the wait lacked the [remedy for QEMU's stale translations](../testbed.md#one-vcpu-in-ci).

**Fix.** Partial. Each scenario that boots a host on purpose now waits with that remedy. In one run of `watchdog-hang` with IPMI, on NFS, the host returned; the hang was not provoked.

**Test.** That suite. [Some cases](../loosened-testbed-tests.md) were run again.
