# 2,000 hosts on the short lease

## The question

Does a quarter of 2,000 hosts with 100,000 VMs recover within 2 s of its lease, with no election under 500 requests a second, and rejoin within 5 s?
Only separate machines hold 2,000 daemons and 100,000 processes. [The benchmark](../bench/large_cluster/README.md) ran on 50 eight-core machines and three or six for storage.
So five daemons shared each core: 100 ms of work on every replica takes 500 ms there, and the leader competes with 39 followers.

The limit is about 0.9 s after the lease deadline: with aggregated rounds a voter reports a silence 0.5 s after it, and two commits and a launch follow.
120 hosts in network namespaces needed 0.89 s at p99.

## The first run

At 47f5d5f8. 480 hosts and the leader were cut off for 40 s; that took 0.7 s to apply. P1 to P5 held, except that no final state was read, and no other host lost its lease.
The only election followed the fault, after 2.3 s. Calm requests took 0.11 s at p50 and 0.24 s at p99.

| seconds after the fault, for 23,718 VMs | half | 90% | 99% | last |
|---|---|---|---|---|
| Lease deadline | 11.5 | 11.5 | 11.5 | 11.5 |
| `Revoke` committed | 12.9 | 12.9 | 12.9 | 12.9 |
| `Fenced` committed | 14.8 | 15.3 | 15.3 | 15.3 |
| Start committed | 16.9 | 30.0 | 31.2 | 50.1 |
| First write | 17.2 | 30.2 | **42.8** | 50.2 |
| After the heal: joined | 5.7 | 7.2 | 8.2 | 8.4 |
| After the heal: first lease | 13.3 | 24.0 | 29.3 | **29.8** |

From the deadline to the 90% mark, a survivor's machine was 50% idle, and its node threads had 36%. The leader's node thread ran for 56% of the time and waited for a core for 38%.

| Cause | Evidence | Change |
|---|---|---|
| The whole tail from 19 s: 3,300 launches hung at the storage | Some failed with "Too many open files"; each of 12 shards may have 20,000 | The benchmark has 18 shards |
| Each report of a recovered VM searched all 480 failures | 34% of a follower's 1.1 s while the reports arrived | One failure is searched unless another instance has ended. Applying 25,000 reports: 1.8 s to 0.2 or 0.3 s |
| 1,520 voters each report 480 hosts twice a second | The leader's lease thread was saturated from 12.2 to 16 s, and the fence proof followed the `Revoke` by 1 s | Renewal times come from 128 voters, one table holds both kinds of suspicion, and evaluations are 72 ms apart at this size. Not measured alone |
| Each entry of 1,024 starts duplicates all 480 incident records | 23% of appending the starts, in `qfence-step-bench` | The starts of one priority are grouped by failed host. Not measured alone |
| The returning hosts' backlog was not shared | The leader sent 2.4 GB, or 200 MB for each rack; a host needed about 16 MB | See below |

With 24 shards on the three storage machines, the cluster never came up. Without any VM, each storage machine's network tunnel, which has one core, stayed saturated for 3 minutes, and TCP used 700 to 800 MB.
Every slot probe took over 2 s, and hosts reported lost storage 2,137 times. The 48,000 connections did not recover by themselves. No logs were kept, so it is unknown whether retries sustained the overload.

## The second run

At 483457e4, on other machines, with 18 shards on six. P1 to P5 held, no other host lost its lease, and the only election followed the fault. Calm requests took 0.23 s at p99.

| seconds after the fault, for 24,011 VMs | half | 90% | 99% | last |
|---|---|---|---|---|
| Lease deadline | 11.7 | 11.7 | 11.7 | 11.7 |
| `Revoke` committed | 13.1 | 13.1 | 13.1 | 13.1 |
| `Fenced` committed | 16.0 | 17.3 | 17.3 | 17.5 |
| Start committed | 19.4 | 23.8 | 23.8 | 28.9 |
| First write | 20.3 | 24.1 | **24.5** | 29.2 |
| After the heal: joined | 5.6 | 6.9 | 7.4 | 7.6 |
| After the heal: first lease | 8.5 | 10.0 | 11.3 | **11.5** |

**The p99 is 12.9 s beyond the lease, and the median is worse than in the first run:** 8.6 s against 5.7. I had predicted a p99 of 5 s. The p99 also exceeds 0.6.0's 5.4 s, which had an 8 s lease and other machines.
The hosts waited for the leader: a survivor's machine was 56% idle. The leader's node thread ran for 46% of the time and waited for a core for 47%, and the hypervisor withheld 26% of its machine, against 5% before.
Requests and reports were also handled between the entries of the plan, which in the first run had been exclusive. One run cannot separate these causes from the changes. The last VMs were all in one rack, for an unknown cause.

The fence proof followed the `Revoke` by 0.7 s. In the 30 s after the heal, the leader sent 0.8 GB instead of 2.4.

## Found before the first run

| Cause | Change | Gain |
|---|---|---|
| A connection attempt from during the partition waited for TCP's retransmissions. The failed attempts had raised its timeout to between 8 and 32 s | Only attempts to a peer that answers raise the timeout, and an old attempt is replaced at the first answer | 104 hosts in namespaces rejoined in 1.5 s instead of 9.6 s. This probably was 0.6.0's 23 s |
| The leader built the probes of all 500 hosts and 12 stores in each step | It does so only after a report or a reply, or when one is due | That was 88% of the controller's samples, and 44% of the whole simulation |
| When requests begin, each host that receives one starts an optional headroom check of 0.3 s or more | None above 10,000 VMs | Probably 0.6.0's election without a fault; not isolated |

`qfence-large-cluster-bench` runs the production core of 2,000 hosts in virtual time, with one VM each. It needs 23 GB and over 15 minutes. It steps a node after each message, includes its
background tasks and has cold caches, so it overstates the CPU time: the real leader used 66% of a core under the same requests.

| The leader | node thread, % of a core | messages/s | kB/s | lease datagrams/s |
|---|---|---|---|---|
| 2,000 VMs start | 154 to 326 | 530 | 11,300 | 9,100 |
| Idle | 6 to 10 | 73 | 295 | 6 |
| 500 requests a second | 80 to 116 | 780 | 4,500 | 6 |
| The election, 2 s | 8 to 11 | 3,000 | 220 | 5 |
| Probes, marks and the `Revoke`, 9.9 s | 128 | 1,400 | 3,900 | 770 |
| The fences, 0.07 s | 150 | 760 | 4,900 | 0 |
| The starts, 0.45 s | 75 | 690 | 4,600 | 3,300 |
| The rejoin, 0.86 s | 151 | 1,400 | 33,000 | 50 |

The ranges are of three runs. During the probes the leader's lease thread used 51% of a core. The last four rows are of one run: in the others, the simulator's shards had the addresses of hosts 1,000 and above, and were cut off with them.
Computation takes no virtual time, so the protocol alone recovers the VMs after 12.4 s, and rejoins in 0.9 s.

## The backlog

A deposed leader's minority holds uncommitted entries, and its hosts have different commit indexes. Batches of 512 KiB from those indexes never coincided, so no two hosts shared one.
Batches now end at fixed offsets. A direct heartbeat also overtook a relayed batch, which was then requested again; such a follower now stays on its relay, with 2 s more to answer.

With one rack of 26 hosts, neither change made a difference. **Hosts share a batch only within one round.** Under load, 2,000 voters' rounds are 100 ms apart. An idle leader answers each host
in a round of its own: a simulated rack of nine then cost ten times its backlog. Pacing those rounds, or a cache of batches in the relay, would be next.

## What stands in the way of 2 s

- The voters' reports are quadratic. Ranges of hosts with equal times would shrink a rack's report from six datagrams to one, but change the lease protocol.
- The leader appends 1,024 fences or starts in a step, to keep it short, and plans only after the last fence. 24,000 of each took 4.8 and 10 s, with about half a core. Its profile is flat: `malloc`, page faults and cache misses.
  Each step also handles every waiting request and report. Holding those until a recovery's entries are appended is the first thing to try.
- Each replica needs about 15 us for each VM from the revocation to the start, or 1.8 s on these machines.
- A relocation without a destination visits every host twice: 20% of the leader's time under this load.

## Slow clients after a rack's loss

**The p99 of 9 to 16 s on six cores was probably the lab's client.** It opens at most 50 extra connections a second. Each attempt to a dead host used up that rate, so no healthy host's pool could grow when latency rose.
With 20 hosts, 500 requests a second and 200 ms for each fsync from the fault on, the p99 from 4 to 11 s after it was 4.5 s, of which the cluster had 0.7 s. Without that charge it was 1.1 s.
80 hosts on six cores had 3.4 s in one run. In another, with the fix but with those cores overloaded by other work, they had 10 s even before the fault; that run's recovery took 32 s.

**The CLI** detected a silent host only in its first attempt. While a rack is being cut off, that attempt can get a refusal, and the second host then fall silent for the 30 s of libcurl's timeout.
It now leaves up to two silent hosts after 3 s each. A test has that sequence; the original runs recorded too little to prove it.
