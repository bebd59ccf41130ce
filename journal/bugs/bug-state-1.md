# state-1: the planner repeated a refused start

- **Found by:** `PersistencePropertyTest`; a model tester's fuzzer had shown it as a lead.
- **How it showed:** A VM waited on a host that could not use its datastore, and each plan held a start that the state refused.
- **Cause:** The planner checked the host of a reservation, but not its datastores.
- **Fix:** It plans that start only once the host has them.
- **Test:** `PersistencePropertyTest`, which fails on any refused plan.
