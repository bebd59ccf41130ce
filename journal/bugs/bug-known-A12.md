# known-A12: an undetected rollback of a state directory

**Found by** the simulator, in seeds 916288 and 70803728. One stale disk of four voters, after a removal, lost an acknowledged request.

**Cause.** A copy was recognized only by the inode and birth time of `raft.db`, which a copy over the file keeps.

**Fix.** In part. The name of the empty file `raft.checkpoint-N` numbers the last checkpoint. A copy over the files leaves it, so the older state counts as a copy. A clean stop always makes a checkpoint. It costs one `fsync` of the directory for each checkpoint.

Comparing `ctime` with a stored time was rejected: `chmod -R`, or a backup tool that resets access times, would make every voter a copy, and stop the next cold start.

**No fix is possible** for a rollback of the whole file system, followed by a reboot. The host's whole input then equals that of a host that lost power at the earlier time. Only a peer can know better, and the cold-start quorum already asks enough of them for the documented number of stale disks. Asking all would let one dead host block every cold start. A copy over a crashed daemon's files that is newer than its last checkpoint is not detected either.

**Test.** `StateStoreTest.ReportsAnOlderCopyOverTheExistingFiles` failed before.

**Still open,** and expected to fail: `RemovalKnownIssueTest.UndetectedRollbackOfOneVoterLosesNoEntry`.
