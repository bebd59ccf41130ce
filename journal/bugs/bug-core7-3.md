# core7-3: a rebooted voter that could not join blocked `host remove`

**Found by** a model tester. It was a regression from [core7-1](bug-core7-1.md). The voter's watchdog had not started, and the removal of another host was refused.

**Cause.** A host is `leaving` until its next join, and so counted as absent although it voted.

**Fix.** A fenced host counts as absent only if it is silent.

**Test.** `test_removal_counts_a_rebooted_voter_that_has_not_joined`. The tester's script failed before, and passes, as does that of core7-1.
