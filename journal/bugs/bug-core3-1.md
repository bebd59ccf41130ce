# core3-1: after a restart on a failing disk, the host drove no VM

**Found by** a model tester of the fixes. This was a regression from [core-8](bug-core-8.md), whose test had ended the fault too early to show it.

**Cause.** The agent waited for a recovery, which ends only once it is durable.

**Fix.** With a disk fault, a linearizable read is enough for the agent. The host still answers no request.

**Test.** `test_restart_on_failing_disk_stops_no_vm_and_still_restarts_a_crashed_one[600]` failed before.
