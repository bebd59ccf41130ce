# history-3, clients-2: `--wait` waited for nothing after a retry

**Found by** a model tester. `vm disable --tag db --wait` and `vm apply --prune --wait` exited with 0 while the VMs still wrote.

**Cause.** The CLI took the VMs from the response, and a replayed response lists none.

**Fix.** After a replay the CLI evaluates the selection again. A VM may have lost its tag since, so it also waits for every VM that is in a transition of the same direction. A prune waits for every unlisted VM that is stopping. Storing the selection with each of 32,768 keys was rejected for its size. Cost: such a wait can include unrelated VMs, and fails if one that matches only now is not in the requested state.

**Test.** `tests/system/test_command_outcomes.py`
