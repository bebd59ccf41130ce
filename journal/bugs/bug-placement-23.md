# placement-23: kept capacity ended a rebalancing early

- **Found by:** A model tester.
- **How it showed:** Hosts ended at 50 to 88%, with a mean of 75%.
- **Cause:** The capacity that is kept for large VMs was a hard limit.
- **Fix:** Without admission control, the last moves may put migratable VMs there.
- **Cost:** The large VM's recovery can then need migrations, and the request warns of that shortfall.
- **Test:** `MoveConditionsTest.RebalancingUsesKeptCapacityLast`.
