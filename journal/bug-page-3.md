# page-3: a partial partition was shown as a failure

**Found by** a model tester of the web page. VMs were "on failed hosts", beside a countdown that stayed at 0.0 s.

**Cause.** The serving host's own silence counted as the cluster's verdict.

**Fix.** The summary says who cannot reach those hosts. A countdown that passes without a revocation is replaced by a warning. The hosts still count as silent there, and in that host's `qfence_vms_awaiting_fence`: a follower cannot tell this from a revocation that is late.

**Test.** `tests/system/test_web_page_views.py`, and `StaleViewTest.CountdownEndsForAHostThatTheClusterDoesNotRevoke`.

**Still open,** and expected to fail: `ViewKnownIssueTest.HostsThatOnlyThisHostCannotReachAwaitNoFence`.
