# domains-5: Status writes starved the hook's request

- **Found by** a model tester of the fixes of definitions. One of those fixes caused it.
- **Symptom.** The hook refused an unrelated domain after 15 s while libvirtd kept writing another domain's status.
- **Cause.** Requests shared a timer with the list, which each check of a domain postponed.
- **Fix.** Requests have their own timer.
- **Cost.** One directory listing every 100 ms.
- **Test.** `tests/system/test_domain_guard.py`: test_hook_gets_an_answer_during_continuous_status_writes.
