# page-14: a plan's error was hidden, and one VM could not be tagged

**Found by** a model tester of the web page. The error appeared only after the heal; the search for vm-1 also matched vm-11.

**Cause.** A page without a quorum hid the whole panel, and tags were only a bulk action.

**Fix.** An error stays visible, and a VM's dialog has Tag and Untag.

**Test.** `tests/api/test_web_page_outcomes.py`, which failed before.
