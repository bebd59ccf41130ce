# page-2: a reboot was reported as an act of the watchdog

- **Found by:** a model tester.
- **How it showed:** A host that lost power and returned had the reason "its watchdog stopped the VMs and abandoned the lease",
  and the time of its reboot as its fault.
- **Cause:** A new watchdog and one that has abandoned its lease send the same acknowledgement.
- **Fix:** The reason names both cases. The time is marked as an estimate until the fence dates it.
- **Test:** `IncidentTimeTest.RebootOfADisarmedHostIsDatedByItsLastRenewal`.
