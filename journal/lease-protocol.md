# The lease protocol: revocation, voter changes and length changes

The starting rules for granting and fencing were known to be safe for three fixed voters. The rules for revocation and for changing the voters or the lease length were only reasoned.

## When to revoke

The first plan was to revoke once the remaining lease that a host announced in its last renewal has passed. The arithmetic fails. At an 8 s lease, a renewal announces 6.5 s, and the last one before a blackout can be 0.5 s old. Voters would suspect the host 6.0 s into a blackout that it survives, because that last renewal was itself granted.

A voter therefore counts *lease - stop budget* from the last renewal, and the renewal carries only one bit: whether its sender holds a lease. The announced duration would have gained nothing for a send-only host either. Its grants run for another lease, and only its watchdog's abandonment shortens the wait.

Two ways to exclude stale reports were considered:

| Option | Cost | Result |
|---|---|---|
| The leader queries, and accepts only expiries before the query | One more round trip: 10 s under 5 s of delay | Exact. Not built. |
| Voters push changes; the leader ignores old reports and those queued during its own outage | None | Chosen. A wrong revocation needs a lost retraction within four renewal intervals of a majority's suspicion. |

## Voter changes

"A grant counts only toward the configuration that it names" has two faults. While a change replicates, the grants split between two configurations and neither may have a majority. And an uncommitted configuration that is later overwritten can be two voters away from its replacement, so their majorities need not intersect (`uncommitted_majority_alone` in `spec/membership.pml`). The holder now needs both majorities during a change, and counts grants that name older configurations.

Waiting one lease after each change would let repeated changes postpone a fence forever. The leader instead checks its reports against every configuration of the last lease, and waits only for one in which they are no majority. In the unit test with 40 changes in 20 s, the wait is zero.

## What the models found

- **A bug in the code.** The first run of `spec/lease_length.pml` gave a 17-step counterexample. A lagging voter grants the old, long length well after a shorter one is committed. It restarts and assumes only the short length. The holder then completes a majority with that forgotten grant. The holder now discards its recorded grants when its length decreases. None of the 79 unit tests had caught it.
- **A requirement on the log.** `spec/fencing.pml` failed while a voter's catch-up was not durable: a stale disk, a catch-up and then a restart that skips recovery forgets a reported revocation. It is now the variant `catch_up_not_durable`.

The first membership model had 22 million states and took 67 s and 2.7 GB. Committing the revocation at the last possible moment, which only adds grants, reduced it to 3.3 million states and 5 s.

## What the lab found

- After the fence of a host that heard only its own rack, 26 of 78 VMs stayed in `starting`. The cause was inferred from the code, not from that run's logs: such a host rejoins through a relay and, being empty, receives recovered VMs that it has no lease to start. Renewals now say whether their sender reaches a majority, and the planner skips those that do not.
- The holder used the watchdog's initial 5 s stop budget for its first lease, so healthy hosts showed a near miss for two minutes. Reading that code showed a worse fault: after a change from 45 s to 3 s, the old budget would stop the VMs before any new deadline passed the old one. The watchdog now adopts a smaller budget at once.

## A join over a slow link

The promise campaign revoked a rebooted host that learned of its join after 8.5 s, under 1.2 s of delay and 10% loss. Its allowance of 1.25 leases shrinks with the lease, but the log's delivery time does not. A longer allowance for everyone would delay the fence of a host that dies right after it joins. The host therefore announces its join token, and then that it awaits its first lease, and the leader waits while that host also reaches a majority. The token distinguishes it from a host that has rebooted again.

The first version failed its own test with aggregated rounds: the voters' retractions arrived after the leader's wait had ended. The wait now includes one round trip.

## Silence after a start

A restarted daemon built its first report before it had replayed its log, when no host seemed to have joined, and so listed all of them as silent for one renewal interval. The status, the planner and the guard of `confirm-off` all read that flag. Silence now counts from the daemon's start at the earliest, and the return of a silent host is reported within 50 ms.
