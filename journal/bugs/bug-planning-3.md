# planning-3: `plan` omitted preemptions while a host was silent

- **Found by:** A model tester, as a regression of an earlier fix.
- **How it showed:** `plan` left a VM queued that preempted another in the real failure.
- **Cause:** The planner defers preemptions until a silent host is revoked, and the prediction never revoked it.
- **Fix:** The prediction fences silent and revoked hosts together with the selected ones. It does not list their VMs.
- **Cost:** The listed preemptions include those for the VMs of the silent hosts.
- **Test:** `PlanIncludesPreemptionsWhileAnotherHostIsSilent`.
