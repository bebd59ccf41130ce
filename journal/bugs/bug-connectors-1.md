# connectors-1: a further shard gave VMs blank disks

**Found by** a model tester.

**Symptom.** After `storage` got a second address, a failover booted a new, blank image. A migration to a host that listed the shards in another order moved the running guest to one.

**Cause.** A disk's shard was its hash modulo the length of the list, and a shard creates any image that it lacks. A migration matched shards by position.

**Fix.** A launch asks the hashed shard for the image, and then the others. It creates one only if each has answered. A migration keeps an address that both hosts list.

**Second fix** (also tools2-2, from a model tester). A removed shard, a host with the old list and every stand-in VM still gave blank disks. The state now records the exports that each VM has used,
and a start creates none of them. A shard with TLS enforces that through `existing=1`, which has a unit test but has not run with a guest.

**What remains.** A host of 0.5.0 always uses the hashed shard. A shard of 0.5.0 cannot be asked: each of its opens creates the image,
`NBD_OPT_INFO` gives a missing image the default size, and a disk without an owner may be one that the operator has just moved there.
Until the upgrade is complete, only a VM's sole disk counts as used ([core4-2](bug-core4-2.md)). Backups are in [tools4-1](bug-tools4-1.md). A host whose list lacks the shard cannot start the VM.
A start also waits for the hashed shard (tools2-4), because another shard's image may be an old copy.

**Cost.** One more connection for each disk at a launch. A new disk cannot be created while a shard is down. Needs feature version 2.

**Tests.** `tests/system/test_block_service_shards.py`, `ShardOrderTest` and `BlockServiceDisksTest`. `test_shard_of_an_earlier_release_creates_no_blank_disk` is expected to fail.
