# guests6-2: an edit that gave a local disk another name ended its pin

**Found by** a model tester, who replaced a file's path by its pool and volume. The VM then booted another host's obsolete copy.

**Cause.** The pin named a directory that the definition no longer had, and no edit renewed it.

**Fix.** From feature version 2, an edit of a pinned VM transfers the pin to a new directory that the pinned host reports neither as shared nor as missing.

**Cost.** An edit alone no longer moves a VM to a local disk of another machine. The VM must be removed and added again, as the manual already said.

**Test.** `OtherNameOfARunningVmsDiskKeepsThePin` and `OtherNameOfAStoppedVmsDiskKeepsThePin`, which failed before, and the tester's script.
