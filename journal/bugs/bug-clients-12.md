# clients-12: QfenceNoHeadroom did not resolve after a leader change

**Found by** a model tester. The scrape targets had labels of their own.

**Cause.** The rule retained the old leader's series until one with equal labels replaced it.

**Fix.** It is retained only while no leader exports that domain.

**Test.** `tests/monitoring/test_alert_rules.py` now gives each target its own label. Its test of a leader change then failed with the old rules.
