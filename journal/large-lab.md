# 1,000 hosts on 32 cores, and tuning attempts at 80

Unless noted, each figure is from an otherwise idle machine with 32 AMD EPYC cores. All sections but the
last predate the rack relays.

## The problem

On a machine shared with other work, the 1,000-host lab never became ready. On an idle one it did, but
losing 250 hosts then fenced 179 healthy ones.

Every process had its own session. With `sched_autogroup_enabled`, the kernel divides the CPU among
sessions first. So when the recovery saturated the machine, a network proxy got the share of one
daemon, and a lease thread's priority counted only against its own daemon's other threads.

| attempt | ready | healthy hosts fenced | overhead p99 |
|---|---|---|---|
| One session for each process | yes | 179 | does not count |
| All hosts in one session; proxies and shards in their own (kept) | 41 s, 37 s | 0 | 2.65 s, 2.20 s |
| The same without root, so with no priority for lease threads | 41 s | 0 | 2.20 s |
| The same, and the leader at nice -15 (commit 677369f, removed) | 49 s | 0 | 3.09 s |
| The same, with glibc's fast bins off and a larger thread cache | 35 s | 0 | 2.54 s |

The guess that the leader was starved was wrong, and so was the guess that lease threads need their
priority here. That leaves the share of the proxies and shards as the likely cause. Only labs with more
than 8 hosts for each core share a session, because a small lab would otherwise lose CPU to any other
busy session.

The target of 2 s was still missed. A profile of the 12 s after the cut shows node threads at 14 to 16% of
the machine, lease threads at 15 to 17%, and idle time down to 7 to 14% in the seconds after the fence.
The node threads' top entries are `malloc` and the copy-on-write tables: each of 750 followers applies
three transitions of 3,000 VMs, and publishes a copy of its state after each batch, which makes the next
batch copy chunks again. Not tried: publishing only when the API has a reader, and one transition in place
of `queued` then `starting`.

Requests at 1,000 hosts (p99 6.0 s at 500/s) were not profiled. `log-fan-out.md` measured 0.26 s for one
round of 1,000 fsyncs on one disk, which alone exceeds the target.

## Request latency at 80 hosts, 500/s

| attempt | p50, ms | p99, ms |
|---|---|---|
| Before the client connected in advance and paced its handshakes (`lab.md`); other commits lie between | 24 | 484 |
| After (kept) | 19, 21, 16, 17, 17 | 34, 41, 29, 32, 32 |
| The leader's pacing at 20 us a message, not 50 | 17 | 26 |
| At 15 us, with 16 shards, alternating with the last three runs of the second row | 16, 17, 17 | 30, 27, 34 |
| The lab's files in memory (a diagnosis: nothing is durable) | 10 | 21 |

The single run at 20 us looked like a gain. The alternating runs show none, so the pacing stays.

## The time after the margin at 80 hosts

The guess was that 200 disk opens queue on each of 4 shards. The same alternating runs had 16 shards:

| | first write stage, p99 | end of the margin to the last VM |
|---|---|---|
| 4 shards, 50 us | 15, 14, 10 ms | 174, 171, 169 ms |
| 16 shards, 15 us | 3, 5, 5 ms | 82, 147, 211 ms |

One run met the target of twice the floor and one was the worst of all. With two changes at once and
that spread, neither was adopted. It is the first thing to repeat.

## Against the baseline

Overhead from the last renewal, p99, in ms, from alternating runs of `baseline` and 00cbeef:

| baseline | final |
|---|---|
| 592, 563, 615, 678, 566, 615 | 671, 700, 682, 654, 597, 704 |

The final version is slower by 73 ms in the median. The difference is in the disk open stage (23 ms
against 72 ms) and the launch queue. The likely cause, not isolated, is that renewals are now in step:
the baseline's 20 hosts were fenced over half a second, and now all 800 starts arrive together. The plain
p99 overhead fell from 500 to 397 ms for the same reason, which is an effect of phase and no speed-up.

The three runs at 5,000 requests/s had a p99 of 90, 932 and 102 ms. In the turn with the slow one, the
machine's virtual CPUs waited 120 s in total for their host, against 13 s in the first.

The other figures of that version were from 905ac99 and d49d0db, a few correctness fixes earlier;
one 1,000-host recovery is from 677369f without the leader's priority.

## With rack relays and rotating collectors

At `ba9343d`, 1,000 hosts. `rack-relays.md`, `cluster-apply-cost.md`, `launch-path.md`, `commit-latency.md`
and `memory.md` have each change alone.

| | `f90dd95` | `ba9343d` |
|---|---|---|
| Overhead p99, s | 2.65, 2.20, 2.20 | 2.63, 1.30, 1.20 |
| Requests at 500/s, p99 | 6.0 s, 5% unanswered | 263 ms, all answered |
| Busiest idle host, CPU and peak RSS | 13%, 173 MiB | 1.15%, 53 MiB |
| Planning for 40,000 VMs | 64 ms | 16 ms |

The slow recovery spent 2.15 s in fan-out and the launch queue, and its lab took 51 s to start instead
of 35. The three runs together had 227 s of CPU steal in 251 s. It was not recorded for each run, so steal
is only the likely cause.

A later run of the 1,000-host blackout, beside an 80-host delay run, gave no result because the machine
was lost. The cause is unknown. The 1,000-host delay and the 80-host blackout ran at the same time.
Alone on a fresh machine, at `c1ee84a`, both blackouts fenced no host, and a fourth recovery had a p99
overhead of 1.14 s.

## A mass self-fence gave no verdict

Four of six runs in which 1,000 hosts lost their leases had no verdict after 300 s. At 250 hosts the same scenario had no
reset, and its check took 3 s under the profiler. With 150 forced resets, most of the check went to the connectivity model. Each reset was two
cuts and a new interval, and each interval compared every pair of differently cut hosts. That is at least cubic.

| | Before | With all stopped daemons as one cut |
|---|---|---|
| 150 resets of 250 hosts; the intervals are identical | 1.02 s | 0.09 s |
| 700 resets of 1,000 hosts | 95 s | 0.8 s |

The evidence of the four runs was not kept, so this cause is inferred: one run of that series had 609 resets.

Two runs of 1,000 hosts then gave their verdicts after 85 and 91 s. Neither was clean.

| Run | Result |
|---|---|
| Before 7a1949c | P1 to P5 held, and no host was reset by the blackout. After the hosts rejoined, grants took 1 to 6 s, and about 820 leases were lost again. Other labs started during its last seconds. |
| 5c4844f | Grants again took up to 5 s. About 600 leases were lost again, 90 hosts were reset, and the VMs were not back at the end. The checker reported P2 for 49 VMs on three reset hosts. |

The slow grants after a mass rejoin remain unexplained. The P2 report most probably came from lost lease rows. Each of the three
watchdogs ended all its storage connections within 2 ms, after its last logged deadline and seconds before its own exit. So it
was still running under a later deadline, and its `lease_lost` row is missing too. The log thread had normal priority and also ran
the `fsync` of the fence reason. It now has the main thread's priority and only that job; this was not run at 1,000 hosts.

## The cause of the cascade

At 873399d, the mass self-fence had no second fence in one run, but grants were up to 5.3 s old when they arrived, and 7 s
loses the lease. The next two labs collapsed with no fault at all, while their 12,000 VMs started; both
ran experimental priorities.

It is a congestion collapse. A delay of 1 s made the lease threads go from 23,000 to 350,000 datagrams a second. With no
lease and no VM left, they still sent 600,000, which used every core and sustained the delay. That amplification belongs to the lease
protocol. The lab supplied the first delay, in the proxies:

- Under root, lease threads ran at nice -10 and VMs at 0, against a proxy's 0. The twelve slowest hosts were behind three of
  the 32 proxies, yet no proxy thread got more than 0.12 of a core.
- Wakeups gathered the proxies' threads and the lease threads on two or three cores, while most other cores were about
  a fifth idle. Only a profile by core showed this; no nice value cured it.

Each row is one mass self-fence of 1,000 hosts as root, unless noted. Several rows share a lab, with the priorities changed
between the faults. The last three also include e7bfd73, which applies entries in batches. The promises were
verified only where a row says so.

| Nice value of daemon, VM, lease thread, datagram proxy, block service | Oldest grant, s | Result |
|---|---|---|
| 5, 0, -10, 0, 0 (root before) | 5.3 | No second fence |
| 5, 5, -10, 0, 0 | 7.0 | Collapse during the start |
| 14, 14, 4, 0, 0 | 6.9 | Collapse during the start |
| 5, 5, -5, -20, 0 | 3.3 | One second fence; a lease thread waited 9 s for a core |
| 5, 5, 5, 0, 0 (unprivileged before) | 3.6 | No second fence |
| 14, 14, 14, 0, 9 | 2.4 | No second fence |
| 10, 10, 10, 0, 5 | 5.6; 5.8 during the start | No second fence; P1 to P5 held |
| The same, each proxy pinned to one core | 2.4; 2.7 during the start | No second fence |
| The same, only its datagram thread pinned | 1.3 | No second fence |

Our first guess, that larger differences between the priorities would help, was wrong. Lease threads that outrank the
rest of their host were in every run that lost a lease.

## P2 without root

With the last row's priorities, an unprivileged run beside a build on 14 cores violated P2 with 21 writes, up to 0.23 s late, and 108 hosts
were reset. No lease row was missing. The watchdogs, at the nice value of 12,000 exiting VMs, did not run before their timers
fired. The shards had gaps of up to 0.9 s, and then applied writes of VMs that had written nothing for over a second. A killed VM's connection
is reset only when its watchdog runs, or when both have run their exits. The earlier report of P2 may have had this cause too.

So the watchdogs and the shards now run at nice 0, like the proxies. These runs are unprivileged, one each, and include
c3e26b7, which halves the traffic of aggregated rounds under congestion.

| Nice value of watchdog, VM, block service | Other load | Hosts reset | P2 | Oldest grant after the heal, and during the start, s | p99 downtime, s |
|---|---|---|---|---|---|
| 10, 10, 5 | A build on 14 cores | 108 | Violated | 1.9, 2.5 | 18.0 |
| 0, 0, 0 | None | 0 | Held | 0.7, 2.9 | 14.7 |
| 0, 10, 0 (kept) | 16 busy loops, from the fault on | 0 | Held | 1.2, 3.9 | 17.8 |

None had a second fence.
