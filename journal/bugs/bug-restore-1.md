# restore-1: a new host boots its old copy of a local disk

- **Found by:** a model tester.
- **How it showed:** The VM's host was removed, and a machine with an old copy at that path joined.
- **Cause:** A listing named only the local directories, so one that had not probed a directory looked as if it shared it. A pin named its host by name.
- **Fix:** Sharing needs positive evidence. A host reports its shared mounts without being asked, and the highest shared ancestor of each probed directory.
  A VM is pinned as soon as it runs in a directory that its host does not report as shared, and another machine must report all of its directories as shared.
  Pins name their host by id. A restore derives them from the last hosts in a backup of 0.5.0. This also closes the rest of tools-1 and tools-2.
- **Cost and limits:** The first VM below a new symbolic link cannot move for up to 10 s. If a backup names no last host, as none of 0.4.0 does, the pin names
  the only host that the VM's rules permit, or else none: that VM then needs a shared directory, or must be added again.
- **Later fixes:** [tools4-5](bug-tools4-5.md), [core4-3](bug-core4-3.md) and [state-2](bug-state-2.md).
- **Test:** `LocalDiskTest` and `UnprobedDirectoryTest`; five of their cases failed before this fix.
