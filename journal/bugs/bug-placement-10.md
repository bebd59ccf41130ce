# placement-10: predictions never finished a migration

- **Found by:** A model tester.
- **How it showed:** A drain that ended the headroom was admitted, and `plan` called a recoverable VM queued.
- **Cause:** The prediction confirmed only stops.
- **Fix:** It completes migrations too.
- **Cost:** A prediction can take up to 48 plans. After 16 it ignores the migration limits, so destinations late in a long drain
  are estimates.
- **Test:** `DrainIsJudgedAfterItsLastMigration`, `PlanIncludesTheMigrationsThatMakeRoom`.
