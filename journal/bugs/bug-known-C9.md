# known-C9: a collector that reaches only a minority can cost a lease

**Found by** a model's reading. A model tester cut every collector of 104 voters from two thirds of them, and it did not show.

**Cause.** Suspected: the lease then needs another collector or the bypass in time.

**Fix and test.** None. It did not show in 144 runs of 104 lease engines either, at leases of 3, 8 and 45 s. Every candidate was cut from
two thirds or nearly all of the other voters, in one or both directions, and none of those voters lost its lease. Larger clusters were not tried.
