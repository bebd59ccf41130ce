# known-F12: the simulator's checker fails seed 7096404309

**Found by** the simulator.

**Cause.** The checker takes an operator's queued migrations for a stuck VM.

**Fix.** None was attempted yet. It is open.

**Test.** `qfence-simulate` with that seed showed it in 0.5.0. It is in no test.
