# storage-7: `datastore add` failed the writes of domains that awaited their import

**Found by** a model tester, on the testbed.

**Symptom.** Plain libvirt domains on a newly declared logical unit had up to 100 failed writes.

**Cause.** The first reservation waited only for hosts with managed VMs on the unit.

**Fix.** It also waits for each online host of the datastore to register or to report a failure. A host that cannot reach the unit does not block it.

**Cost.** A stopped daemon delays the first reservation until its host is revoked. A fence in that time is not confirmed, so the drain time applies.

**Test.** `FirstReservationAwaitsHostsWithoutAManagedVm` in `tests/unit/storage`.
