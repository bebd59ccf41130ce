# planning-2: the webhook reported that no VM is down while a host was dead

- **Found by:** A model tester, as a regression of an earlier fix.
- **How it showed:** A second host crashed during a recovery, and `vms_recovered` with `down_count: 0` arrived before its fence.
- **Cause:** The end of a recovery was read from the recovery summary, which omits the VMs of failing hosts.
- **Fix:** That message waits while a failing host has VMs or a displaced VM is starting, also after `vms_unrecovered`.
- **Cost:** A silent host with VMs that is never fenced, as in a disarmed cluster, delays the message until it returns.
- **Test:** `RecoveryEndsOnlyAfterThatOfALaterFailure`.
