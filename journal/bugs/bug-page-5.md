# page-5: a pause leaves no event or incident

**Found by** a model tester of the web page. After a blackout of 20 s, nothing recorded that the VMs had been frozen.

**Cause.** Events and incidents come from log entries, and a freeze that ends without a revocation has none.

**Fix.** None was attempted; it is open. It needs a new log entry from each host after its thaw, behind a feature version.
An event of the answering host alone was rejected by reasoning: clients resume the events by revision on any host, so all hosts must have the same ones.

**Test.** `tests/system/known_issues/test_known_issues_events.py` is expected to fail.
