# placement-12, leads-5: requests bypassed admission control

- **Found by:** A model tester.
- **How it showed:** A rebalancing, a restart, disabling a dependency and `datastore set` ended the headroom without a warning.
- **Cause:** A list named the commands to check.
- **Fix:** Every command is checked unless it is listed as harmless. That also covers `undrain --restore` and cancelling a
  migration. The moves of `auto_rebalance` are no request, and remain unchecked.
- **Cost:** These requests take longer, and can be refused.
- **Test:** `PredictionInputsTest`; `KnownPlacementBugTest` shows the open part.
