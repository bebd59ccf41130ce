# core-14, operator-2: `confirm-off` accepted a host that a voter heard

**Found by** two model testers. In a disarmed cluster, a host reached only one follower. The confirmation was stored just after an
election (core-14), or at any time with aggregated rounds (operator-2). The host's disks then had two writers.

**Cause.** The leader took its latest lease report for the view of all voters. That report could predate the election, when this host
asked nobody, and with aggregated rounds it covered only the collectors.

**Fix.** `SilencePoll` asks every voter, along the log's paths, after the request has arrived. The request is accepted once all of them
answer that they do not hear the host, or after ten rounds in which no latest answer says otherwise. Voters of 0.5.0 do not answer, so the
leader's lease thread also sends its health query to all voters while a host that may be disarmed is silent. Nothing can be learned from
a voter that is itself cut off from the majority.

**No fix is possible** for the rest. The majority receives the same messages whether two silent hosts are off, or run together behind a partition. Refusing while any
other voter is silent would leave the VMs of a rack that lost power down for good, because neither host could be confirmed first. Only the operator knows the power state.

**Cost.** A refusal takes 2.5 s instead of 1.5 s. So does an acceptance while another voter is down.

**Test.** `ConfirmOffTest`.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.ConfirmOffIsRefusedWhileAnIsolatedVoterHearsTheHost`.
