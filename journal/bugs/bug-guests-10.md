# guests-10: a late cancellation of a migration reboots the guest

- **Found by:** A model tester.
- **How it showed:** After `vm cancel-migration` near the end of the transfer, the source exited, the target was killed, and the guest booted again.
- **Cause:** The abort killed the target first, while libvirt could still complete the transfer and end the source.
- **Fix:** Both supervisors are told of the abort, and the source cancels its job. The target is kept for up to 10 s, and becomes the instance if the source reports that it has migrated.
- **Cost:** Needs feature version 2. A cancelled migration can end on its target, and an abort can take 10 s longer.
- **Test:** `GuestReporterTest.TargetContinuesAGuestWhoseTransferOutranTheCancellation` and `TargetThatOutlastsTheAbortIsKilled`.
- **Remaining:** The guest still restarts if the source's report takes over 10 s.
