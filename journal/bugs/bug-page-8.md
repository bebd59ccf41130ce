# page-8: 144.9 s was shown as 2 min

**Found by** a model tester of the web page. That hid an exceeded recovery limit.

**Cause.** Durations were rounded to one unit.

**Fix.** They have two units, and are rounded up.

**Test.** `tests/api/test_web_page_outcomes.py`, which failed before.
