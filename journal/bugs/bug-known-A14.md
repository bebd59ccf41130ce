# known-A14: old hosts could write a shard on which the restored cluster had started nothing

**Found by** a model's reading.

**Symptom.** After a restore with every VM of a shard disabled, that shard still accepted the old cluster's epochs.

**Cause.** Only the start of a VM made the claim.

**Fix.** Each daemon of a restored cluster sends a claim to every shard in its `storage`, and repeats it until it is acknowledged as durable.

**What remains.** A daemon has no client certificate, and an unauthenticated claim could lock any cluster out, so a shard with TLS is still claimed by the first start on it. Storage without room for a claim tells the two clusters nothing; `restore` refuses it without `--old-state-is-erased`.

**Cost.** One new NBD option, and one record in `epochs`.

**Test.** `test_restore_claims_a_shard_on_which_it_starts_no_vm` in `tests/system/test_datastore_takeover.py`.

**Still open,** and expected to fail: `test_restore_claims_a_shard_of_an_earlier_release`.
