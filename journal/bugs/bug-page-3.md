# page-3: a partial partition was shown as a failure

**Found by** a model tester of the web page. VMs were "on failed hosts", beside a countdown that stayed at 0.0 s.

**Cause.** The serving host's own silence counted as the cluster's verdict.

**Fix.** The summary says who cannot reach those hosts. A countdown that passes without a revocation is replaced by a warning. A VM whose start the silent host has reported after that countdown is not `host_failed`, so a `--wait` for it succeeds.

**Failed attempt.** While a leader was known, the VMs of such a host counted as running. That hid a revocation that could not commit ([tools4-4](bug-tools4-4.md)).

**Test.** `tests/system/test_web_page_views.py`, `StaleViewTest.CountdownEndsForAHostThatTheClusterDoesNotRevoke` and `SilentHostThatStartsAVmAfterTheCountdownHasNotFailed`.

**Still open** for the VMs that ran before, and expected to fail: `ViewKnownIssueTest.HostThatOnlyThisHostCannotReachHasNotFailed`. The answering host has no evidence that their host lives, and `--wait` must not succeed on a dead one.
