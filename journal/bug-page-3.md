# page-3: a partial partition was shown as a failure

**Found by** a model tester of the web page. VMs were "on failed hosts", beside a countdown that stayed at 0.0 s.

**Cause.** The serving host's own silence counted as the cluster's verdict.

**Fix.** The summary says who cannot reach those hosts. A countdown that passes without a revocation is replaced by a warning. While a leader is known, their VMs then no longer count as awaiting a fence. They keep `host_failed`: a follower cannot tell this from a revocation that is late, and `--wait` must not succeed on a dead host.

**Test.** `tests/system/test_web_page_views.py`, and `StaleViewTest.CountdownEndsForAHostThatTheClusterDoesNotRevoke`.

`StaleViewTest.HostsThatOnlyThisHostCannotReachAwaitNoFence` covers the counts.

**Still open,** and expected to fail: `ViewKnownIssueTest.HostThatOnlyThisHostCannotReachHasNotFailed`.
