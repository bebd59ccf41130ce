# tools2-4: an added shard's outage blocks VMs on another shard

**Found by** a model tester. It stays open, and has no test.

**Cause.** A start waits for the disk's hashed shard, because an image elsewhere may be an old copy. A fix needs an identity for each shard, and each disk's shard in the state.
