# known-F3: an unexplained freeze and election at 80 hosts

**Found by** a model's fault test. `random-majorities` with seed 9500 also had 18 liveness violations, once.

**Cause.** Overload is suspected.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.
