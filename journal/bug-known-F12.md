# known-F12: the simulator's checker fails seed 7096404309

**Found by** the simulator.

**Cause.** The checker takes an operator's queued migrations for a stuck VM.

**Fix.** A queue may outlast two minutes while every queued VM writes, the queue becomes shorter every 20 s, and each move ends within 20 s.
The product did not change.

**Test.** `ProgressCheckerTest` has a queue that advances, and one that stalls. The seed failed before the change, and passed after it.
