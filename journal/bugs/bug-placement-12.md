# placement-12, leads-5: requests bypassed admission control

- **Found by:** A model tester.
- **How it showed:** A rebalancing, a restart, disabling a dependency and `datastore set` ended the headroom without a warning.
- **Cause:** A list named the commands to check.
- **Fix:** Every command is checked unless it is listed as harmless. That also covers `undrain --restore` and cancelling a
  migration. Each move of `auto_rebalance` passes the same check, in turn with the requests. A refused VM stays until no other move is left.
- **Cost:** These requests take longer, and can be refused.
- **Test:** `PredictionInputsTest`, `AutomaticRebalancingTest` and `AdmissionTest`.
