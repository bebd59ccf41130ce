# tools2-3: a restarted daemon without a majority missed a takeover

**Found by** a model tester. A disarmed host's guest kept writing beside the restored cluster's.

**Cause.** A daemon probed no datastore until a leader had confirmed its state.

**Fix.** From 3 s after its start until then, `ClaimGuard` reads the claims of the datastores in the host's own log, and kills the guests of a lost one.

**Cost.** Such a daemon replays its log once more.

**Test.** `test_disarmed_host_that_restarted_without_a_majority_notices_a_takeover`, which failed before. It has not run on SCSI or Ceph.
