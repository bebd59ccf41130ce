# page-9, page-11, page-13: previews omitted VMs (the API and the CLI)

**Found by** a model tester. A restart preempted or migrated VMs that its dry run did not name, a restore restarted an unnamed affinity partner, and the undrain of a fenced host gave no hint.

**Cause.** A dry run applied the command without running the planner, and `/v1/drains` ignored affinity groups.

**Fix.** A dry run runs the planner to completion without and with the command, and returns the difference as `moving_vms` and `stopping_vms`. A drain's `moved` includes affinity groups. An undrain warns about each host that is not online. Cost: each dry run plans twice, on the background thread.

**Test.** `tests/unit/api/change_outcome_test.cc` and `tests/system/test_command_outcomes.py`
