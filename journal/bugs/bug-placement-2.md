# placement-2: a drain delayed a recovery that needed room

- **Found by:** A model tester.
- **How it showed:** A VM was down for 135 s.
- **Cause:** A drain's migrations counted against the cluster's limit, which they ignore themselves.
- **Fix:** They no longer count against migrations that make room.
- **Test:** `MoveConditionsTest.DrainDoesNotDelayAMigrationThatMakesRoom`.
