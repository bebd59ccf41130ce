# placement-16: throttles ignored VMs that were queued for long

- **Found by:** A model tester.
- **How it showed:** 20 VMs started at once with a limit of 2.
- **Cause:** The throttle's deadline counted from the queueing, and had passed.
- **Fix:** If a VM gets its host after that deadline, the duration begins anew. Otherwise the starts are spread over what remains.
- **Test:** `MoveConditionsTest.ThrottleAppliesAfterALongTimeInTheQueue`.
