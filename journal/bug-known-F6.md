# known-F6: the full testbed suite has never passed

**Found by** a model's fault test. 47 of 55 scenarios and 3 of 8 random runs passed ([review-campaigns-0.5.md](review-campaigns-0.5.md)).

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None besides that suite.
