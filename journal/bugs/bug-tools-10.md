# tools-10: a release under a watchdog of 0.4.0 never happened

**Found by** a model tester. It was acknowledged, and still pending after 30 s.

**Cause.** That watchdog forwards no attributes to the supervisor, and only its own host knew.

**Fix.** The host reports the lack among its offers, and the API refuses the release with the remedy.

**Test.** `tests/unit/api/change_outcome_test.cc`
