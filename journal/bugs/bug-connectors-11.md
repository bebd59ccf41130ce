# connectors-11: a host's loss of one shard moves nothing

**Found by** a model tester. It stays open.

**Symptom.** A host that reaches only some shards of the block service keeps its VMs, and those on the other shards stay `io_blocked`.

**Cause.** A host has one health value for the service, and any shard's answer sets it.

Requiring every shard was rejected: the failure of one shard would then stop all starts in the cluster. Requiring only the shards of the host's own VMs would kill its healthy VMs in that case. A fix needs a health value for each shard in the replicated state, and each disk's shard there too.

**Still open,** and expected to fail: `test_loss_of_one_shard_is_detected`.
