# placement-17: an affinity group ignored the migration limits

- **Found by:** A model tester.
- **How it showed:** 10 VMs migrated at once with a limit of 2.
- **Cause:** The limits were checked once for the group.
- **Fix:** At feature version 2, members beyond a limit reserve the destination and wait as queued migrations.
- **Cost:** The group is split for longer.
- **Test:** `MoveConditionsTest.AffinityGroupLeavesWithinTheMigrationLimit`.
