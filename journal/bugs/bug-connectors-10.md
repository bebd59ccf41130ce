# connectors-10: `vm disable --wait` exited with 0 while the VM ran

**Found by** a model tester. Another client enabled the VM during its shutdown.

**Cause.** The probe compared the state with the VM's current `enabled`, not with the request.

**Fix.** Each probe knows the value that its command set, and fails once it differs. `apply` also fails if a VM that it enables is removed, the drain of several hosts if any of them is undrained, and a rebalancing if it is cancelled.

**Test.** `tests/system/test_command_outcomes.py`; it covers the enable and the rebalancing.
