# placement-9: a drain stopped a VM whose dependency was on a failed host

- **Found by:** A model tester.
- **How it showed:** The VM stayed queued.
- **Cause:** Any active dependency counted as one that will run.
- **Fix:** No voluntary move stops a VM while its dependency is on a silent or revoked host.
- **Test:** `MoveConditionsTest.DrainKeepsAVmWhoseDependencyIsOnASilentHost`.
