# Rack relays

**Problem.** On 25 machines with 1,000 hosts and 40,000 VMs, the p99 overhead was 2.3 to 21 s, and launches came at a
steady rate that pointed to the leader's link. The leader also held 1,000 TLS streams, used 13% of a core when idle,
and copied each entry once for each follower: its RSS reached 810 MiB during a registration.

## Options

| Option | Verdict |
|---|---|
| A relay replicates from its own log, and acknowledges for its rack | Not built. It changes Raft's flow control and the recovery barrier, whose proofs assume that each acknowledgement comes from its voter. |
| The relay caches payloads for later followers | Not built. Bundled responses keep a rack in step, so its hosts need the same payload in the same round. |
| The relay forwards unchanged Raft messages, with shared payloads sent once | Chosen. Raft already tolerates loss, duplication and reordering, so a relay can only cost time. |

The relay decodes no message: protobuf merges concatenated encodings, so it appends the shared payload to each header.

A path through a relay is an optimization for a healthy network. Under loss a bundle is too large for the datagram
fallback, and under delay it pays that delay twice. So each follower starts on the direct path, and uses the relay only
while probes return promptly.

## What it gained alone

`dd0ef84` against `eb6144e`, alternately, 1,000 hosts on one otherwise idle machine:

| | direct | relays |
|---|---|---|
| End of the margin to the last VM, s | 2.34, 1.57, 1.67 | 1.61, 2.77, 2.00 |
| Of which fan-out and launch queue, p99, s | 0.85, 0.91, 1.10 | 0.57, 0.83, 0.47 |
| The lab is ready, s | 44, 37, 47 | 36, 33, 32 |
| Highest peak RSS, MiB | 810, 461, 163 | 282, 486, 193 |

**On one machine the recovery did not improve.** Loopback has no link to saturate, and late fence proofs (0.4 to 1.2 s)
dominated both versions. Two of the direct runs also had CPU withheld by the hypervisor.

On 25 machines the p99 overhead fell to 1.25 and 1.59 s. That run included delayed commits, the cheaper apply and the
shared renewal schedule, so it does not isolate the relays. The busiest idle host of 80 went from 1.3% to 0.93% of a
core with the relays alone (one run each).

## A wrong guess

The first rule abandoned a relay path whose round trip exceeded a fixed limit. With 1 s of delay on the leader's own
machine, every path failed that test, and the leader opened 1,000 streams over the one bad link. Request latency grew
from 6 to 19 s within 20 s, and nearly all requests timed out; no host was fenced. The limit is now relative to the
median round trip to the relays themselves, which a delayed leader raises too.

## The idle leader

With relays, the node thread of an idle leader of 1,000 used 2.06% of a core on a loaded machine. 13% of that was the
transport's timer, which scanned all peers and streams; it now visits only those with a deadline. The rest is flat:
building and reading 1,000 small messages for each heartbeat.

At 80 hosts and an 8 s lease, the leader and the relays each spent about 0.5% of a core on three heartbeats a second, and
the busiest host 1.19% in all. The profile is flat, so the interval went from 331 to 567 ms. Requests therefore wait about
0.5 s longer after the loss of the leader. A recovery does not, because the election still ends within the lease.

On 25 machines the idle leader and its watchdog used 2.0 to 2.1% of a core, against a target of 2%. An earlier run there had
shown 1.27% for the daemon alone; we did not find the cause of the difference.

| Attempt | Result |
|---|---|
| A heartbeat interval of 1 s at 1,000 voters | Not kept. An election then took 2.5 s instead of 2.0, beyond the limit of its test. |
| Sorted vectors for three maps of followers, and bundles encoded item by item (`b0c02bc`) | Reverted: no gain is established, and three slow runs under load and CPU steal could not be separated from it. The daemon used 1.81, 1.85 and 1.91%, against 1.93% before. In two other runs of the old code, we sampled a machine without the leader. |

A profile had attributed a third of the leader's time to those maps and to `malloc`. The cache misses probably moved elsewhere.

## Catching up

The limit of 8 MiB in each round counted every follower's copy, so 16 hosts got a chunk in each round, and 240 empty
disks needed 12 s. Raising it would also raise a relay's memory. The leader and each relay now have a limit of their own,
and a relayed payload counts once toward the leader's.
