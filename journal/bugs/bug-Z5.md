# Z5: the cold-start quorum of three voters was misstated

**Found by** a model's reading. Several pages said that two thirds suffice, but three voters all have to return.

**Cause.** Two of three are a bare majority, and one stale disk would then lose a request.

**Fix.** The pages name the exception, and link to the table in `docs/sizing.md`.

**Test.** `test_cold_start_below_its_quorum_waits_for_operator` covers the rule; only texts changed.
