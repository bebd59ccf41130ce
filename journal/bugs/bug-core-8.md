# core-8: a restart on a read-only or failing state disk cost the VMs

**Found by** a model tester of the core. Each start failed, so the lease ended.

**Cause.** A failure to open the directory ended the daemon.

**Fix.** If a daemon has run since the boot, the new one continues as with an empty disk: it stores, votes and grants nothing, but follows the log and drives its VMs. It restarts itself once the directory opens.

Only retrying the open was rejected. The host would stay online, and a VM that crashed on it would be neither reported nor restarted.

**Test.** `test_restart_on_failing_disk_stops_no_vm_and_still_restarts_a_crashed_one` failed on 0.5.0.
