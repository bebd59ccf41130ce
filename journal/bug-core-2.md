# core-2: copies of the founding state counted as intact disks

**Found by** a model tester of the core. Two of four hosts were installed again from the output of `cluster init`. With a lagging third, they lost acknowledged requests and reused epochs.

**Cause.** A founding state must be copied to its host, so it has no file identity.

**Fix.** Each Raft message says whether its sender knows of a commit after the founding. A voter that still has only the founding state then counts as a copy, which the models already cover. The mark is in the hard state, so a partial catch-up and a reboot keep it.

Rejected: counting it as incomplete, which would stop a cold start that needs one late founder; and reacting to a peer's longer log instead of its commit, which blocks a founding whose first leader fails.

**What remains.** If a whole cold-start quorum holds founding states, and hears no other voter, that is the same input as a first founding with some hosts missing. No voter can tell them apart.

**Test.** `RebootTest.CopiesOfTheFoundingStateWaitForTheNewestLog` committed two entries at one index before the fix. `LateFounderCompletesAColdQuorum` covers the ordinary case.

**Still open,** and expected to fail: `test_cold_quorum_of_founding_states_loses_no_change`.

**Rejected attempt.** A founding state over an hour old waited for every founder. That changed a quorum without a model, and let one dead host block a slow restore.
