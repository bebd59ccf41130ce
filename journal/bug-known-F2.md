# known-F2: 54 of 1,000 hosts had no lease after a partition

**Found by** a model's fault test. The checker also reported two late writes, from lease logs that had been collected too early. It was seen once.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.
