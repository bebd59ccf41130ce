# page-12: a confirmation used an outdated preview

**Found by** a model tester of the web page. A drain restarted an unlisted VM, and a successful relocation was called failed.

**Cause.** A dialog read its VMs only when it opened.

**Fix.** Confirming reads them again and repeats the dry run, and asks again after a difference. That costs one round trip, during which a change still goes unnoticed.

**Test.** `tests/api/test_web_page_outcomes.py`, which failed before.
