# operator-19, clients-16, placement-22: a removed host made later requests fail

- **Found by:** three model testers.
- **How it showed:** After `host remove`, the cluster refused its own export, `datastore set` and unrelated changes of labels.
- **Cause:** Each request checked all stored names and rules again, although the removal had left some without a host.
- **Fix:** At feature version 2, a request is refused only for what it adds or breaks. Stored names stay, so they apply to a
  replacement. The last host of a required rack cannot be removed. Refusing every such removal was rejected: it
  would block the removal of a dead voter, and would not mend stored states.
- **Test:** `ReusedNameTest` and `PersistencePropertyTest.ClusterAcceptsItsExportWithoutAChange`.
