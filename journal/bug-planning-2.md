# planning-2: the webhook says that no VM is down while a host is dead

**Found by** a model tester of the fixes, one of which caused it. A second host crashed before the first one's recovery had ended.

**Cause.** The count omits the VMs of a host that awaits its fence.

**Fix.** None was attempted yet. It is open.

**Test.** `NotificationKnownIssueTest.ReportsNoEndOfARecoveryWhileAnotherHostFails` is expected to fail.
