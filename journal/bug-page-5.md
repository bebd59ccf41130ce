# page-5: a pause leaves no event or incident

**Found by** a model tester of the web page. After a blackout of 20 s, nothing recorded that the VMs had been frozen.

**Cause.** Events and incidents come from log entries, and a freeze that ends without a revocation has none.

**Fix.** None was attempted; it is open. It needs a new report from each host after its thaw.

**Test.** `tests/system/known_issues/test_known_issues_events.py` is expected to fail.
