# restore-1: a new host boots its old copy of a local disk

- **Found by:** a model tester.
- **How it showed:** The VM's host was removed, and a machine with an old copy at that path joined.
- **Cause:** A listing named only the local directories, so one that had not probed a directory looked as if it shared it. A pin named its host by name.
- **Fix:** Sharing needs positive evidence. A host reports its shared mounts without being asked, and the highest shared ancestor of each probed directory.
  A VM is pinned as soon as it runs in a directory that its host does not report as shared, and another machine must report all of its directories as shared.
  Pins name their host by id. A restore derives them from the last hosts in a backup of 0.5.0. This also closes the rest of tools-1 and tools-2.
- **Cost and limits:** The first VM below a new symbolic link cannot move for up to 10 s. A backup of 0.4.0 names no last host, so it yields no pin.
  Two hosts that have never completed any listing count as one machine.
- **Test:** `LocalDiskTest` and `UnprobedDirectoryTest`; four of their cases failed before.
