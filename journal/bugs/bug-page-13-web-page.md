# page-13: outcomes of an undrain and of a tag change were untrue

**Found by** a model tester of the web page. A fenced host "accepts VMs", and removing an absent tag gave "11 done".

**Cause.** Both texts were unconditional.

**Fix.** They follow the hosts' states and the VMs' tags. Every preview also shows the dry run's `moving_vms` and `stopping_vms` (page-9, page-11).

**Test.** `tests/api/test_web_page_outcomes.py`, which failed before.
