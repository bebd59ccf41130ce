# known-F2: 54 of 1,000 hosts had no lease after a partition

**Found by** a model's fault test. The checker also reported two late writes, from lease logs that had been collected too early. It was seen once.

**Cause.** Unexplained. After a cut of 20 s, all 250 of 1,000 simulated hosts had a new lease within 1 s, and all 30 of 125 lab hosts within 1.2 s; one run each.
Both had a small state, and the simulator models neither CPU time nor bandwidth. We suspect the catch-up of the log, from which a host learns its new incarnation.

**Fix and test.** None; it was not reproduced.
