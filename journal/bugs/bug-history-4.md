# history-4: `vm set --adopt-host` made the snapshots unloadable

- **Found by:** a model tester.
- **How it showed:** A running VM without XML got `libvirt_xml` and `adopt_host`. After the next snapshot, each restarted daemon
  aborted.
- **Cause:** A running instance keeps its XML and takes the other fields at once. The decoder applied a rule for whole definitions
  to that combination.
- **Fix:** The decoder checks only single fields of it. Feature version 2 refuses the request, and a VM that was stored earlier
  shows a `problem`.
- **Test:** `DamagedStateTest`, `LateAdoptionTest` and `PersistencePropertyTest`.
