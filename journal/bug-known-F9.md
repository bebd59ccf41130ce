# known-F9: guests needed up to 13 s to write after a stall

**Found by** a model's fault test. It showed several times on saturated cores, and no run was traced.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None.
