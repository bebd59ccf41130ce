# tools2-4: an added shard's outage blocks VMs on another shard

**Found by** a model tester. It stays open.

**Cause.** A start waits for the disk's hashed shard, because an image elsewhere may be an old copy. An operator may copy a stopped VM's image to the hashed shard,
which then has precedence. Neither the other shard nor the state can tell that from an empty hashed shard, and a start on the old copy would lose its writes at the next start.
Waiting is therefore the safe behaviour. A fix needs an identity for each shard, and each disk's shard in the state.

**Test.** `test_outage_of_an_empty_shard_blocks_no_restart` is expected to fail.
