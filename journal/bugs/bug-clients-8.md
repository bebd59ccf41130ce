# clients-8: a large stored `vm apply` exited with 2

**Found by** a model tester. The response for 40,000 changed VMs had over 2,000,000 values.

**Cause.** The CLI parsed responses with the limits for requests.

**Fix.** Responses have no such limits, and an unreadable response to a change is an unknown outcome.

**Test.** `tests/system/test_command_outcomes.py`
