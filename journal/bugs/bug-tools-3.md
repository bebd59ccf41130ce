# tools-3: a restore opened a datastore to all hosts

- **Found by:** a model tester.
- **How it showed:** All hosts of a datastore were lost. Another host claimed its local directory of that path, and booted an old
  copy.
- **Cause:** The restore dropped each unknown selector, and an empty list selects all hosts.
- **Fix:** Such a datastore keeps its selectors, so its VMs wait until an operator names hosts.
- **Test:** `BackupTest.DatastoreThatLostAllItsHostsGetsNoOthers`.
