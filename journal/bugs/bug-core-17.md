# core-17: a zeroed sector of raft.db was reported as a newer format

**Found by** a model tester of the core. The daemon kept exiting with "upgrade qfence".

**Cause.** The checksum of empty data under key 0 is 0, so a zeroed row was a valid version record. Every other key has a nonzero checksum.

**Fix.** An empty version is corruption. It costs nothing.

**Test.** `StateStoreTest.ZeroedVersionRecordIsCorruption` failed before.
