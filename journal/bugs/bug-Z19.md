# Z19: a remedy blamed the state disk for a revocation

**Found by** a model's reading. The manual promises that a failing state disk costs no VM, but named it as the cause of an unanswered start or stop. The test of the promise allowed the faulty hosts to be fenced.

**Cause.** Both were outdated; the real cases were [core-7](bug-core-7.md) and [core-8](bug-core-8.md). Nine runs of 85 s fenced no host with a faulty disk: stalled, full and failing disks on the leader and a follower under 200 requests a second, each alone, with a daemon's restart, and with another host's crash.

**Fix.** The remedy names the real causes.

**Test.** `test_faulty_disks_of_leader_and_follower_fence_no_other_host` now allows no fence.
