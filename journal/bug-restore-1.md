# restore-1: a new host boots its old copy of a local disk

- **Found by:** a model tester.
- **How it showed:** The VM's host was removed, and a machine with an old copy at that path joined.
- **Cause:** From reading: a first listing has a boot id but no probed directories, and a pin names its host by name.
- **Fix:** None, for lack of time.
- **Cost and limits:** Open.

**Still open,** and expected to fail: `StateKnownIssueTest.HostThatHasNotProbedADirectoryGetsNoVmWithALocalDisk`.
