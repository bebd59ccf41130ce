# known-A17: an ignored fsync of the directory, and records that share a sector

**Found by** a model's reading. Either could remove an acknowledged entry unnoticed.

**Cause.** SQLite ignores a failed `fsync` of its directory. A torn sector that also held earlier records looked like a torn last record.

**Fix.** The store synchronizes the directory itself, and a failure fails the write. `raft.end` ([core-3](bug-core-3.md)) shows the loss of any acknowledged record, so that voter catches up before it counts. Records are not padded: at 4 KiB each, the space that is reserved for a full disk would hold only 128 batches.

**Test.** `StateStoreTest.FailedSynchronizationOfTheDirectoryFailsTheWrite` and `BatchLogTest.TruncatedOrZeroedEndIsCorruption` failed before.
