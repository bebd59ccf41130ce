# page-7: hosts without a leader were offered as having a quorum

**Found by** a model tester of the web page. In a cold start, two pages named each other.

**Cause.** `/readyz` needed only a majority of answering voters.

**Fix.** It needs a linearizable read; see [core-13](bug-core-13.md).

**Test.** The cold start in `tests/system/test_web_page_views.py`, which failed on 0.5.0.
