# Peer transport

All figures are from one shared 32-core machine, at load averages of 70 to 270, through the lab's proxy.
The proxy models a lost TCP segment as a retransmission timeout; real TCP may do better.

## Detecting a dead stream

TCP's retransmission timer doubles during a silent cut, so a stream can stay stalled long after the cut
ends. A timeout short enough to fix that closes every stream at a 10 s round trip. So silence alone closes
nothing: a stalled sender probes by datagram, and opens another stream once probes have been answered for
250 ms plus four round trips. The reply names a working link, and its boot id reveals a reboot.

After link 0 of two was cut on all five hosts, the next large request took 3.3 s in two of three runs.
The likely cause was that a new leader's first attempt always used link 0. It now uses the link of the
peer's last datagram, and the request takes 0.85 to 1.11 s (12 runs). A host that was off for 20 s and
returns with an empty disk answers a linearizable read after 0.14 to 0.40 s (3 runs). At a 10 s round trip,
a large request commits in 10.0 s.

## Small messages as datagrams

`datagram_fallback` sends a message of up to 1,270 bytes as a datagram while the stream is absent or was
recently stalled. The versions ran alternately, three times each, before the change in the next section.

| | with | without |
|---|---|---|
| 9 hosts, 30% loss, 10 ms delay: request latency p50, s | 0.12, 0.20, 0.20 | 0.71, 0.93, 1.08 |
| the same, maximum, s | 1.24, 1.37, 1.42 | 3.25, 3.66, 5.67 |
| 80 hosts: crash of the leader to the next commit, s | 1.12, 0.95, 0.97 | 1.61, 1.61, 1.16 |

After that change, p50 under loss was 0.14 to 0.21 s with it and 1.00 to 1.33 s without. It is on by default.

## A handshake storm at 1,000 hosts

The first version opened a stream from either side after eight small messages. The guess was that only
the winner of an election would get that far. But every follower also sends eight responses, so 999 of them
connected to a leader that was connecting to them. Probes were answered quickly while handshakes queued,
which is exactly the evidence for a replacement. In 90 s there were 27,277 replaced handshakes and four
leaders, and the cluster never became ready.

Now only the leader opens streams for small messages, 32 at a time, and all its probes together are limited
to 500 a second. Followers' small messages ask for no acknowledgement. The same scenario then had 9
replaced handshakes and was ready in 52 s. The changes were not measured separately.

Two later runs, at load averages of 180 to 410, were not ready within two minutes. The one with logs had
four leaders and 1,318 replaced handshakes. Whether CPU starvation alone explains that is unknown.

## Idle cost

80 hosts, 3,200 VMs, daemon plus watchdog, over 10 s:

| | median host | leader |
|---|---|---|
| CPU at the default lease, % of a core (2 runs) | 0.53, 0.72 | 2.4, 2.9 |
| CPU at an 8 s lease | 1.08 | 3.0 |
| RSS without `malloc_trim`, MiB | 27.3 | 40.4 |
| RSS with it (2 runs) | 26.4, 26.4 | 33.9, 34.4 |

15 MiB of each daemon's RSS is file-backed. The leader misses the targets of 1% and 32 MiB. Its profile is
flat, and the cost is 300 heartbeats a second over TLS. Heartbeats as datagrams were not tried: they would
leave the streams unchecked until a recovery needs them.
