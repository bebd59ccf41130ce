# known-C3: a stall kills a slow guest outside the storage filter

**Found by** a model's fault test. One slow host lost 43 of 54 guests ([ceph-rack.md](../ceph-rack.md)).

**Cause.** Nothing else stops the writes of a guest on Fibre Channel or RDMA that has not drained in 2.5 s.

**Fix.** None was attempted yet. It is open.

**Test.** `WatchdogCoreTest.SlowGuestOutsideTheFilterSurvivesAStall` is expected to fail.
