# clients-11: the webhook reported a fence early, and never its outcome

**Found by** a model tester. After a quick reboot, the only message was "0 of 4 VMs run again".

**Cause.** A failure's record exists from the revocation on, and counted as a fence.

**Fix.** A failure is reported after its fence, and lost headroom waits for a scheduled fence. From feature version 2 on, fences may be reported out of order, and `vms_recovered` follows a message that preceded the end of the recovery. Below it, a fence's message waits for the fences of hosts that were revoked earlier.

**Test.** `NotificationTest.ReportsEachHostAtItsFenceInAnyOrder` and `ReportsTheEndOfARecoveryThatOutlastsTheFenceMessage`.
