# placement-6: `max_relocate=2` tried only one other host

- **Found by:** a model tester.
- **How it showed:** A VM alternated between two hosts on which it crashed, and entered `error`.
- **Cause:** The planner avoided only the latest host.
- **Fix:** At feature version 2, the VM keeps the hosts of its series of failures, and the planner avoids all of them.
- **Test:** `FailureCountTest.EachRelocationTriesAnotherHost`.
