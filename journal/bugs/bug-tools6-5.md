# tools6-5: a restored VM with a pending change booted an abandoned image

**Found by** a model tester, after a block copy to another directory. The fix of [restore-4](bug-restore-4.md) caused it.

**Cause.** The last record in the old directory had the pending definition's digest from before the switch. It matched the backup, so the start skipped its comparison.

**Fix.** A record in a directory that the domain has left has no digest.

**Cost.** None. **Test.** `PendingDefinitionDoesNotCoverACopyToAnotherDirectory`, which failed before, and the tester's script.
