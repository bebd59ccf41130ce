# page-10: the page repeated a refused change

**Found by** a model tester of the web page. A VM was restarted on another host's page, and again after the heal.

**Cause.** `no_quorum` always counted as an unknown outcome, because a browser may resend a request by itself.

**Fix.** A refused first attempt is final. The message mentions the browser's resending, which a page cannot detect. Rows stop being pending when the retries stop.

**Test.** `tests/api/test_web_page_outcomes.py`, which failed before.
