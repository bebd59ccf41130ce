# Aggregated rounds

All-to-all renewal at 1,000 hosts and an 8 s lease made each host send and receive 7,992 datagrams a second, or 4,040 once surplus voters were omitted. [docs/leases.md](../docs/internals/leases.md#renewal-modes) has the full comparison.

## Format

A round with one bit for each host was the first plan. A voter must know the incarnation to refuse it, though, and a lagging voter must still grant a new one. A hash of all incarnations fails whenever hosts are joining, and a few low bits of each are unsafe when they wrap. One varint for each host is exact, and 1,000 hosts still fit in one datagram while incarnations are below 63.

## Choosing collectors

Each host chooses for itself from six candidates that all hosts derive alike, so there is no election.

The hard case is a host that reaches a majority but no collector. Falling back to direct renewal on a timeout would make every host do so after a blackout: a million renewals at once. The host therefore probes four voters with each renewal, and falls back only if 40% answer and tallies have had time to arrive too. During a blackout of 1,000 hosts, the mean stays at 67 datagrams/s.

The first version kept its six candidates until the configuration changed. After all six crashed, 250 hosts stayed at 3,841 datagrams/s each, for good. With revoked candidates replaced, the rate returns to 70.

## The default

| | All-to-all | Aggregated |
|---|---|---|
| Lease thread CPU, 80 hosts, 45 s lease (median / busiest) | 0.35% / 0.42% | 0.11% / 0.66% |
| The same with 250 hosts | 1.66% / 2.11% | 0.18% / 2.16% |
| Least slack under 1.5 s of delay at an 8 s lease | 3.5 s (calculated) | 0.58 s (lab, 250 hosts, at the end of the delay) |
| Healthy hosts lost under 3 s of delay, 250 hosts in virtual time | 0 | 242 of 244 |

The CPU figures are single runs on a shared, loaded machine. A false fence costs more than a fraction of a core, so all-to-all is the default while its cost stays near 1%: up to 100 voters.

## The collectors' load

With two fixed collectors, 1,000 hosts and an 8 s lease, each collector's lease thread used 22% of a core. The leader's used 9%, because every host also sent it its health. Three quarters of that was the kernel and a tenth the cryptography, about 13 us for each datagram, so only fewer datagrams could help.

| Option | Network crossings | Datagrams of the busiest host in a round | Result |
|---|---|---|---|
| Two levels, with a collector in each rack | 6 | about 260 | Rejected on paper: 1.5 s of delay takes 9 s of the 7 s of slack. |
| An 8 by 8 grid of collectors, by holders and voters | 4 | about 530 | Rejected on paper: it quadruples the traffic of every other host. |
| One collector, the next of 64 in each round | 4 | 66 on average | Chosen. |

Rotation needs hosts that agree on the round. Each datagram carries the reading of a shared schedule, and a host adopts any later one. A delayed datagram is never later, so congestion cannot disturb it. One collector suffices: a renewal no longer waits a round for its collector, which pays for the round that a dead collector costs.

| Lease thread, median / busiest host | Before | After |
|---|---|---|
| 1,000 hosts, 8 s lease, aggregated | 0.34% / 21.9% | 0.23% / 0.64% |
| 80 hosts, 8 s lease, all-to-all: the schedule, and reading a burst once a millisecond | 0.43% / 0.72%, 94 wakeups/s | 0.30% / 0.42%, 26 wakeups/s |
| 80 hosts, 45 s lease: in addition, surplus voters are now omitted at this lease too | 0.32% / 0.38% | 0.18% / 0.25% |

These are single runs, at a load average of 400 to 1,000 before and 50 to 350 after. The threshold stays at 100 voters, now for a cost of 0.3%. A cluster of 16 hosts that mixed this version with the previous one passed a blackout and a rack's crash in both modes.

## The delay of the fence

A voter counted its grant from the round, up to 250 ms after the holder's send time. Letting the holder add that wait to its deadline would have improved the benchmark's figure and no VM's downtime. Instead the round states the wait, and the voter deducts it. One value for each host would double the round, so it states only that of the newest renewal; on the shared schedule, the renewals of a round are about equally old.

The time that a report waits in the leader's socket is added to its expiries, so voters now repeat their reports at different phases. That change was not measured alone.

| | Before | After, on a loaded machine |
|---|---|---|
| 250 hosts, overhead from the last renewal (with faster commits and launches too) | 1.04 s | 0.58 and 0.59 s |
| 250 hosts, fence margin and proof | not recorded | 500 and 512 ms |
| 1,000 hosts, fence margin and proof | 731 ms | 544 ms |

The rest is probably the collector's 1,000 sends. A fault between a round and its tallies still leaves grants that outlast the deadline by one round. No voter can know that the tally was lost.

## The end of a blackout

On a loaded machine, a 6 s blackout of 1,000 hosts fenced three of them. Every retry went to six collectors and four probes, and the first renewals took up to 0.6 s. Dropping the probes and half the collectors for the last 2 s of slack was wrong: a model review showed that a host could then no longer bypass collectors that did not return. Probes now stop only when they could not lead to a bypass in time, and three collectors are used only while the host hears nobody.

With the discarded version, at a load average above 500, the third of four blackouts ended in a collapse. Watchdogs were late enough to reset their hosts, and the checker reported writes that were applied after their host's deadline, by 0.5 s in those that we read. The daemons averaged 5.5 cores and sent no more than usual, so other work probably starved the lab; that was not proven.

The final version lost no lease in four blackouts at a load average of about 100. On a quiet machine, the two releases ran alternately with nine blackouts each, and neither lost one. The last host renewed 251 ms (216 to 368) after the end, against 320 ms (249 to 464) before the rotation.

## A blackout from which no candidate returns

One run had lost one host after a 36 s blackout. A sweep in virtual time, over ten sizes from 101 to 164 hosts, showed a larger gap: healthy hosts lost their lease in 8 of 10 runs after 36 s, and in all after 38 s, or after 6 s at an 8 s lease. The bypass needs four rounds of evidence, and only two or three remain.

A faster bypass was rejected on paper: tallies that are merely slow would trigger a million direct renewals. Instead, an overdue host also sends to a reserve collector, which rotates over all other voters. The regression test, with five of those sizes, loses no healthy host.

The first version let every reserve collect. A test then failed, because a host that reached only two voters kept its lease through one of them. A reserve now collects only if no candidate works for it either.

| Datagrams/s of the mean host, 1,000 hosts in virtual time | Before | With reserves |
|---|---|---|
| 6 s blackout | 67 | 77 |
| 1.5 s delay | 334 | 390 |
| All candidates crash | 9,046 | 65 |

A cut-off host that had lost its lease still used six collectors in each round. With two and no reserve, the mean of 200 hosts with a fenced quarter fell from 55 to 41 datagrams/s.

## After a mass fence

A 10 s blackout at an 8 s lease fences all 1,000 hosts. Their joins commit in several steps, and each step replaced candidates. Every replacement costs 1,000 handshakes, and hosts with different views renewed through different collectors. A fenced host can collect as well as any other, so it is now replaced only once it is also silent.

| One lab run each | 0.2.0 | With this change and the two above |
|---|---|---|
| Median time to a grant, in the worst second of the first 15 s after the blackout | 2.2 s | 0.12 s |
| Healthy hosts fenced after their join | 9 | 0 |
| Datagrams delivered | 2.9 million | 1.0 million |

Other labs started during the first run, which then lost about 820 more leases, so the comparison may overstate the gain.

## The last resort

Seven reserves can all be dead. A host that hears nobody cannot know which half of the voters is alive, so only a renewal that goes to more than half of them is certain to succeed. The question is how few hosts must send one.

| Option | Result |
|---|---|
| More reserves | Rejected on paper: any list shorter than half of the voters can be dead, and each live reserve costs four datagrams for each host. |
| Every host renews directly, at a time between four retry intervals and one before its stop; the first sender collects for the others (`864f2b8`) | Passed in virtual time and with 75 hosts. With 1,000 hosts on one machine, 500 of which stayed cut off, all 500 others lost their lease in both runs, where 0.3.0 lost none. The cut-off hosts sent their 500,000 datagrams just when the others needed the lab's proxy. |
| Only about 32 random hosts send early, and only once a voter answers them; all others wait for the last retry interval | Chosen. |

With the chosen design, the 500 survivors renewed within 0.39 s, and within 0.42 and 0.57 s in builds without reserves. Five other runs were on a virtual machine whose CPUs waited 100 to 2,100 s for their host. Four did not start or finish; the fifth lost all 500 leases and reset 136 hosts. A 10 s blackout of 1,000 hosts fenced each once, with no reset. We did not run this on separate machines.

A pair key was derived at first use, which would have put 1,000 X25519 operations into that renewal. The keys are now derived in the first 16 s; this was not measured alone.

Still probabilistic: a host whose collector is alive but reaches only a minority, while the host itself reaches a majority, depends on the other candidates and the bypass.

## Congestion collapse

In a starved 1,000-host lab, a delay of 1 s raised the traffic fifteenfold, and that traffic sustained the delay. We had suspected only the number of rounds. Counting by type showed that partial tallies were up to half of the traffic: an incomplete round sent one to every host in each round interval.

Datagrams sent by the mean host each second, as mean / peak over 16 s, with 400 hosts and an 8 s lease in virtual time. Each row adds one change. The last column is beyond the tolerance: it lost 354 leases before and 396 after. The others lose none.

| Change | 1.5 s delay | 0 to 1 s jitter | 0 to 3 s jitter | 0.5 to 4.5 s by receiver, 20% loss |
|---|---|---|---|---|
| `864f2b8` | 259 / 336 | 150 / 189 | 322 / 477 | 389 / 546 |
| A partial tally waits until the answers pause | 259 / 336 | 137 / 164 | 309 / 441 | 260 / 483 |
| A small round waits for the previous round's majority | 205 / 260 | 114 / 151 | 222 / 382 | 229 / 436 |
| On a slow network, three collectors instead of six, and no last resort | 156 / 211 | 114 / 151 | 222 / 382 | 221 / 436 |
| Partial tallies back off instead, because the pause triggered bypasses | 156 / 211 | 122 / 162 | 201 / 330 | 228 / 414 |
| Slow probes also disable the last resort | 156 / 211 | 122 / 162 | 201 / 330 | 197 / 256 |
| The bypass also considers the probes' mean round trip | 156 / 211 | 117 / 145 | 183 / 254 | 181 / 250 |
| The chosen last resort; after an outage, a collector expects all voters | 155 / 204 | 117 / 145 | 183 / 254 | 164 / 213 |

In one lab run each on a quiet machine, 1,000 hosts had 12 s of 1.5 s delay and then 12 s of 2.5 s jitter. The lease code of 0.3.0 lost 1,007 leases and delivered 12.7 million datagrams; `c3e26b7` lost none and delivered 6.1 million. The tolerated delay at 30% loss fell from 1.5 to 1.4 s (250 hosts, 8 s lease) and from 13.0 to 12.4 s (80 hosts, 45 s lease), though the later figures also include late timers. Delay still raises the traffic about tenfold.
