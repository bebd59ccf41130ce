# operator-1: a restored cluster took the claim from running hosts, and both wrote

**Found by** a model tester, on Ceph.

**Symptom.** The old hosts regained power between `cluster restore` and its installation, and started their guests. The new cluster took the claim and started second copies.

**Cause.** A foreign claim only made a datastore `unusable`, which stops nothing. The new cluster's wait counted from its founding, not from the takeover.

**Fix.** Both sides act.

- A host whose probe finds its cluster's claim replaced kills its guests on that datastore. That needs no commit, and also holds while the cluster is disarmed. A cluster that never held the claim kills nothing. On SCSI, only the loss of every key of the cluster counts, so a stray registration kills nothing.
- The first report after a takeover sets `takeover_end_ms`: the longest lease, the drain time and a margin later. No VM of that datastore starts before then. By that time an old host has probed, or has lost its lease for lack of a daemon.

Blocklisting each watcher of the pool's images was rejected: it would exclude backup programs and kernel clients for ten years.

**What remains.** The kill needs old hosts that run this release, and a probe that is answered. A frozen host probes too, since a later fix; before it, a thawed guest could write for about a second (`test_frozen_host_notices_a_takeover_before_its_thaw`, which failed before).
An old guest whose host regains its storage after the new one has started can still write until the next probe. No host can prevent that: its queued writes arrive before the probe's answer. Reservations and image locks still reject that where they apply.

**Cost.** After a restore, VMs start up to 3 s plus the time of the first probe later. After `--take-over-from`, they wait for 60 s at the defaults.

**Tests.** `LostClaimKillsOnlyItsGuestsWithoutACommit`, `TakeoverDelaysStartsByALeaseAndTheDrainTime` and `OnlyAPreviousOwnerHasLostTheClaim` in `tests/unit/storage`, and `tests/system/test_datastore_takeover.py`.
