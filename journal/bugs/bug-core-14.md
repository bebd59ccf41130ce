# core-14, operator-2: `confirm-off` accepted a host that a voter heard

**Found by** two model testers. In a disarmed cluster, a host reached only one follower. The confirmation was stored just after an
election (core-14), or at any time with aggregated rounds (operator-2). The host's disks then had two writers.

**Cause.** The leader took its latest lease report for the view of all voters. That report could predate the election, when this host
asked nobody, and with aggregated rounds it covered only the collectors.

**Fix.** `SilencePoll` asks every voter, along the log's paths, after the request has arrived. The request is accepted once all of them
answer that they do not hear the host, or after ten rounds in which no latest answer says otherwise. Voters of 0.5.0 do not answer, so the
leader's lease thread also sends its health query to all voters while a host that may be disarmed is silent. Nothing can be learned from
a voter that is itself cut off from the majority.

**No fix is possible** for the rest. Let A be the named host, and B another voter, in a disarmed cluster. Compare two runs:

1. A is off, and B is cut off, as during network work. The request is true, and is the only way to recover A's VMs.
2. A and B run together behind the partition. The request is false.

No message crosses the partition, so the majority has the same input in both, and decides alike. The other sides can do nothing either: B cannot send its objection, and a disarmed A must
keep its VMs running in every outage. So each rule fails in one run. Refusing while B is silent leaves the VMs of a rack without power down for good. Requiring one confirmation for all
silent hosts makes the operator of run 1 declare B off, which runs B's VMs twice. Only the operator knows the power state.

**Cost.** A refusal takes 2.5 s instead of 1.5 s. So does an acceptance while another voter is down.

**Test.** `ConfirmOffTest`.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.ConfirmOffIsRefusedWhileAnIsolatedVoterHearsTheHost`.
