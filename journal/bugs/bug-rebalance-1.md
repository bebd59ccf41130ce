# rebalance-1: steady requests starved `auto_rebalance` under admission control

**Found by** a model tester's reading of the fix of placement-12. The simulator then made no move in 28 s of ten requests a second.

**Cause.** An automatic move got its admission check only while no request waited for one.

**Fix.** A waiting move gets a turn between two requests, once in 5 s.

**Cost.** In that time, the queued requests wait for one more check.

**Test.** `AdmissionTest.SteadyRequestsDoNotStarveAutomaticRebalancing` failed before.
