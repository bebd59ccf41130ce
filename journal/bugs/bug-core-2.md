# core-2: copies of the founding state counted as intact disks

**Found by** a model tester of the core. Two of four hosts were installed again from the output of `cluster init`. With a lagging third, they lost acknowledged requests and reused epochs.

**Cause.** A founding state must be copied to its host, so it has no file identity.

**Fix.** Each Raft message says whether its sender knows of a commit after the founding. A voter that still has only the founding state then counts as a copy. The mark is in the hard state, so a partial catch-up and a reboot keep it.

That left a whole cold-start quorum of founding states that hears no other voter. Its input equals that of a first founding with hosts missing, so both must wait: a founding state now
needs a pre-vote from every founder (`spec/founding.pml`). The grants accumulate over its attempts, so 1,000 hosts need not answer at once.

Rejected: counting it as incomplete, which would stop a cold start that needs one late founder; reacting to a peer's longer log instead of its commit, which blocks a founding whose first leader fails;
and waiting only if the state is over an hour old, which depends on the clocks.

**Cost.** A new or restored cluster with a dead founder waits for `accept-bare-majority`. `qfence status` names that host.

**No fix is possible** if every founder is installed again, and no host that joined later reaches them. All their disks and messages then equal those of the first founding, which must succeed.

**Tests.** `RebootTest.CopiesOfTheFoundingStateWaitForTheNewestLog` and `ColdQuorumOfFoundingStatesWaitsForTheNewestLog` failed before. `LateFounderCompletesAColdQuorum`,
`FoundersNeedNotAnswerInOneAttempt` and `test_founding_waits_for_every_founder_or_the_operator` cover the ordinary cases.

**Still open,** and expected to fail: `test_founding_states_of_all_founders_lose_no_change`.
