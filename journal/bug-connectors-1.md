# connectors-1: a further shard gave VMs blank disks

**Found by** a model tester.

**Symptom.** After `storage` got a second address, a failover booted a new, blank image. A migration to a host that listed the shards in another order moved the running guest to one.

**Cause.** A disk's shard was its hash modulo the length of the list, and a shard creates any image that it lacks. A migration matched shards by position.

**Fix.** A launch asks the hashed shard for the image, and then the others. It creates one only if each has answered. A migration keeps an address that both hosts list.

**What remains.** The supervisor has no client certificate, so shards with TLS cannot be asked. A shard that is no longer listed is not asked either, and hosts with different addresses for one shard still need one order.

**Cost.** With several shards, one more connection for each disk at a launch. A new disk cannot be created while a shard is down.

**Tests.** `tests/system/test_block_service_shards.py` and `tests/unit/libvirt/shard_order_test.cc`.

**Still open,** and expected to fail: `test_removal_of_a_shard_creates_no_blank_disk`.
