# One leader, 1,000 followers

**Problem.** Sending each entry at once costs three messages and an fsync per voter and request. The targets are 5,000
requests per second at 81 voters and 500 at 1,000.

Figures are from `qfence-raft-bench` with 150-byte entries. Latency is virtual time until a follower applies the entry. The
leader's busy time is wall time on a shared machine with a load average near 80 on 32 cores, so only its ratios mean much.

## Pacing

| 81 voters | Messages/s | Fsyncs/s | Leader busy, ms/s | p99 |
|---|---|---|---|---|
| 500/s, send at once | 118,000 | 38,000 | 203 | 2.7 ms |
| 500/s, paced | 40,000 | 20,000 | 120 (before shared encoding) | 8.3 ms |
| 5,000/s, send at once | 774,000 | 81,000 | 1,750 | 2.7 ms |
| 5,000/s, paced | 40,000 | 21,000 | 203 | 8.6 ms |

At 1,000 voters the unpaced benchmark did not finish one virtual second in 100 s. We pace with a token bucket, not a fixed
interval, so that an idle leader sends a `Fenced` entry and its commit index without waiting. The price is up to two rounds
of latency under load: 100 ms at 1,000 voters.

## Encoding once

After pacing, copying each entry into each follower's protobuf message dominated: 500,000 copies per second. A round now
encodes its entries once. Three alternating runs at 1,000 voters and 500/s: 705, 524 and 427 ms before; 131, 108 and 146 ms
after.

## Repeating entries in heartbeats

With a 10 s round trip, learning of a lost message from a rejection costs 10 s. Heartbeats therefore repeat up to 32 KiB
of unacknowledged entries. Leader loss under 5 s delay and 30% loss, until all survivors apply the new term:

| | 81 voters, median and max of 20 | 5 voters, median and p99 of 200 |
|---|---|---|
| Resend on rejection | 59 s, 90 s | 47 s, 114 s |
| Repeat in heartbeats | 38 s, 57 s | 38 s, 54 s |

## The disk under a one-machine lab

A throwaway program released one writer thread per voter at once, on one shared virtual disk, and timed the majority. The
machine was heavily loaded.

| Median per round | The state directory | `pwrite` and `fdatasync` in place |
|---|---|---|
| 81 writers, 4 entries each (two runs) | 5.0 and 5.2 ms | 3.9 and 6.5 ms |
| 1,000 writers, 50 entries each (early and late rounds of one run) | 259 and 286 ms | 86 and 181 ms |

At 81 voters a log format of our own would gain nothing. At 1,000 voters on one disk the fsyncs, not the leader, set the
request latency, and SQLite costs 1.6 to 3 times the floor. Real hosts each have a disk, so we kept SQLite.
That conclusion looked at medians only; `commit-latency.md` reverses it.

## A bug in the flow control

The leader took a follower's received index to be monotonic within a boot. A restarted daemon keeps its boot id but loses
what it had not synchronized, and then got heartbeats and no entries until the next election. No directed test saw it; the
random test and the whole-system simulator both did.
