# core6-2: a frozen guest was thawed before its daemon had probed the claim

**Found by** a model tester. It is a variant of [operator-1](bug-operator-1.md). The old cluster's daemons were down, its guests were frozen, and another cluster took the datastore over.
When the daemons returned, a guest ran for 0.5 to 1 s, and wrote the new owner's image.

**Cause.** The first renewal thaws the guests. The first probe came later: from the agent once a leader had confirmed the state, or from `ClaimGuard` after 3 s.

**Fix.** In part. A daemon that starts on a frozen host probes at once. In four runs of the tester's script, the guest was then thawed for 0.01 to 0.15 s, and no write reached the image.

**Cost.** Such a daemon replays its uncommitted entries twice.

**What remains.** The renewal still races with the probe, and the guest writes if the probe is slow. Closing that needs the lease thread to withhold the thaw until the storage answers.
That was not attempted: it makes a lease depend on the state disk and on every datastore, and needs its model first.

**Test.** `ClaimGuardTest.DaemonThatStartsOnAFrozenHostProbesTheClaimAtOnce` failed before. `test_frozen_guest_writes_nothing_after_a_takeover_while_its_daemon_was_down` is expected to fail whenever the renewal wins.
