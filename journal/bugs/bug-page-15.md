# page-15: the lab's report omitted a stopped VM with ha=false

**Found by** a model tester of the web page. It said "0 had not by the end".

**Cause.** Every `stopped` state counted as an operator's wish.

**Fix.** Such a VM counts as not recovered if it is still enabled.

**Test.** `tests/lab/test_outages.py`, which failed before.
