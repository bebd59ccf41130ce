# known-C9: a collector that reaches only a minority can cost a lease

**Found by** a model's reading. A model tester cut every collector of 104 voters from two thirds of them, and it did not show.

**Cause.** Suspected: the lease then needs another collector or the bypass in time.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.
