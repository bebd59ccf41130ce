# hosts-1: shards with one state directory overwrote each other's record

**Found by** a model tester's reading.

**Symptom.** Of several shards on one host, only the last one to start refused an empty mount point. The others created a new store there, without epochs.

**Cause.** The record of the store had one fixed name in `$STATE_DIRECTORY`.

**Fix.** The name has a checksum of the store's path.

**Test.** `test_shards_with_one_state_directory_each_detect_an_empty_mount_point`, which failed before.
