# marker-1: a marker that is older than the stored disks refuses a start

**Found by** a model, from one failure of `test_failover_continues_on_snapshot_and_hot_plugged_disk`, whose VM had no host after the failover. That run kept no reason, so this is its only known explanation.

**Symptom.** A snapshot, a hot-plug that `vm show` already listed, and a host failure left the VM in `error`: "a hot-plug of disk vdb was not stored". With a slow alias check, 5 of 6 runs showed it.

**Cause.** The snapshot's marker was replaced 200 ms after the hot-plug, and removed only after the second alias check. The commit came before both.

**Fix.** A marker beside a current image is replaced at once, and the new devices are reported after that.

**Cost.** Such a report waits for the marker, for at most 2 s.

**Test.** `test_no_marker_predates_a_stored_hot_plug` failed in 3 of 3 runs before.
