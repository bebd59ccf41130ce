# known-C1, test-4: a returning host was thawed and then revoked

**Found by** a model's aimed experiment, which failed in 6 of 320 seeds and was left out of the suite (test-4). With a suddenly delayed
leader, a frozen host resumed its VMs and was then revoked. They restarted one lease later.

**Cause.** A voter kept reporting the host while it granted it, until the host announced a lease. A slow voter's report could complete the
leader's majority in that time.

**Fix.** The voter first retracts its report, and grants half a renewal interval and a round trip to the leader later. It reports again if
no lease is announced. It retracts once in each period of renewals, which answers the earlier objection that gaps could protect a send-only
host for ever. `spec/retraction.pml` checks the order.

**What remains.** No bounded wait covers a `Revoke` that is delayed for longer, such as one that only a former leader stores during a whole
lease without a leader, or a retraction that the network loses. An unbounded wait would keep VMs frozen although a majority renews them.

**Cost.** A frozen host that a majority has reported, but that is not revoked, resumes about one renewal interval later.

**Test.** `RevocationRaceTest.LeaderIsSuddenlyDelayed` failed in 7 of 960 runs before the fix, and in none after it.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.HostThatResumesAfterALeaseWithoutALeaderIsNotFenced`.
