# page-4: the summary counted VMs without storage as running

**Found by** a model tester of the web page. It read "none is down" during a storage outage.

**Cause.** The summary ignored guest states, and `qfence_guests_not_executing` ignored the inferred ones.

**Fix.** Both use one count, which the status has as `guests_not_executing`. It costs one pass over the VMs.

**Test.** `tests/system/test_web_page_views.py`, and `StaleViewTest.StatusAndMetricsCountInferredGuestStates`.
