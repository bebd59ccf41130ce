# clients-6: a stored change was reported as refused after a hidden resend

**Found by** a model tester. `vm set` exited with 1 and "no quorum", and the change was stored.

**Cause.** libcurl sends a request again if a reused connection fails, and reports only the second response.

**Fix.** The transport counts the sends, and any failure after a second one is an unknown outcome. A first fix opened a new connection for each change, which cost a handshake.

**Test.** `tests/system/test_command_outcomes.py`
