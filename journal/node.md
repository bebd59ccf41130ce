# The node: relays, requests and the leader's state

## A host that reaches a majority but not the leader

Its lease is safe, but it must still start VMs and serve requests.

| Option | Verdict |
|---|---|
| Any peer serves committed entries and forwards requests | Not built. It needs a second replication path, plus separate ones for reads, reports and snapshots. |
| The leader picks relays from reachability bitmaps in renewals | Not built. Aggregated rounds carry no all-to-all knowledge, and the leader would search paths to dead racks. |
| The follower finds one relay, and all its messages use it | Chosen. About 150 lines, and Raft does not know of it. A dead host searches nothing. |

The first version probed 3, then 9, then 27 random hosts every 750 ms. That was a wrong guess. At
1,000 hosts without a leader it opened about 27,000 TLS streams a second and starved the election
that would have ended the search. Probes are now limited to about 1,000 a round for the whole cluster.

## What the leader plans on

Planning on the committed state costs two commits after the fence margin, one for `Fenced` and one
for the placements. The leader instead applies each entry to a copy-on-write state when it appends
it, and plans on that. Both entries then share one round of replication and one fsync. On a quiet
32-core machine the placements committed 1.1 ms after the fence at p99, against 48 ms for the commit
of the fence itself. The price is that the leader applies every entry twice.

## Requests across a change of leader

Passing the leader's reply back would leave every request in flight at its death with an unknown
outcome. A request is instead addressed to one term, and its host reads the outcome from its own log.
An entry of a later term proves that the request was lost, so it is proposed again. A snapshot hides
that proof; the deliberate bug `node_retry_after_snapshot` ignores this, and the simulator then finds
requests that commit twice.

## A collapse at 40,000 VMs

Agents repeat a report every 750 ms until it commits. We assumed that repetitions would be rare, and
let the leader append them. On 28 machines, with 1,000 hosts starting 40,000 VMs, the first commits
took two seconds. Every host repeated its reports, the log grew to 62 MB, the leader reached 727 MB,
and the commit index stayed at 14 for over two minutes, with 3,563 VMs confirmed. Neither the
simulator, whose leader is infinitely fast, nor 80 hosts had shown it.

The leader now drops a report that its appended state already reflects, and scans pending operations
once a second instead of on each lease report (3 of 8 stack samples). The same registration then
finished in 24 s at revision 495. Handshake pacing arrived in the same build, so the gains are not
separated.

## Compressing entries

In that cluster a quarter's placements reached the hosts about 0.5 s after they committed, because the
leader sends each entry to 1,000 voters. Zstandard at level 1, on entries from 512 bytes:

| Entry, 3,200 VMs | Before | After |
|---|---|---|
| Inventory | 78,078 B | 2,795 B |
| Placements | 44,683 B | 6,868 B |
| A batch of reports | 17,785 B | 3,518 B |

## Confirming a power-off

`host confirm-off` is refused unless the host is silent. A system test failed once because a follower
listed the host as silent before the leader's next lease report did. The leader now holds such a
request for up to 1.5 s before it refuses; the test is unchanged.
