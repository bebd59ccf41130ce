# known-F12: the simulator's checker fails seed 7096404309

**Found by** the simulator.

**Cause.** The checker takes an operator's queued migrations for a stuck VM.

**Fix.** A queue may outlast two minutes while every queued VM writes, the queue becomes shorter every 20 s, and each move ends within 20 s.
A second reader found that too wide, because a needlessly slow queue passed. It must now also have run at its configured limit whenever the hosts were operational.
The product did not change.

**Test.** `ProgressCheckerTest` has a queue that advances, one that stalls, and one below its limit. The seed failed before the change, and passed after it.
