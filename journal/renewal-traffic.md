# Renewal traffic: idle cost, retries and recovery under loss

A 6 s blackout at an 8 s lease leaves 1 s for the renewal interval, one retry and a round trip. Shorter intervals add slack, but cost idle CPU, and the goal is 1% of a core at 80 hosts. All lab figures here are single runs on a shared 32-core machine with a load average of 90 to 280.

## Idle cost

| Version, 80 hosts | Datagrams/s in the cluster | Median CPU of daemon and watchdog |
|---|---|---|
| 45 s lease, every voter once a second | 12,990 | 0.65% to 0.75% |
| 8 s lease, every voter twice a second | 25,967 | 1.15% |
| 8 s lease, a majority plus five, alternating | 14,622 | 0.91%, 1.04% and 1.22% in three runs |

The guess that CPU follows the datagram count was wrong, or the gain is lost in this machine's noise: 44% fewer datagrams gave no clear gain. The lease thread woke 72 times a second at 45 s and 78 times at 8 s, so wakeups probably dominate. The change stays, because it also nearly halves the network's and the lab proxy's load, and it switches itself off under loss. Putting grants into the next renewal was rejected on paper: it halves the datagrams, but adds up to one interval to the age of the lease.

## Retries

The interval is an eighth of the remaining slack, so a delayed network gets almost no extra traffic: in virtual time, 667 datagrams/s for each host under 1.5 s of delay, against 632 when idle (both before the change above).

The first version sent each retry to every voter, about 50,000 datagrams/s at the end of a blackout of 80 hosts. It passed at every phase in virtual time, and failed in the lab:

| Version | Delay until the lab's proxy had ended the blackout | Result |
|---|---|---|
| Every retry to every voter | 0.45 to 0.86 s | All hosts fenced at 8 s, some at 45 s |
| Four voters while nobody is heard; a full renewal on the first datagram | 0.36 to 0.50 s | Most hosts fenced |
| In addition, the proxy forwards datagrams on separate threads | Not recorded | No fence in three consecutive blackouts |

The larger part was an artifact of the lab: renewals waited in the proxy behind thousands of reconnecting streams, which a switch does not do.

## A rack that dies under 5 s of delay and 30% loss

Leases held, with 28 s of slack, and `Revoke` committed after 55 s. The placements of 800 VMs exceed one datagram, however, and TCP delivered them only when the loss ended: 139 s of downtime, which violates the 2-minute promise.

The transport now sends a message of up to 64 KiB as fragments once a stream has been stalled for 2 s while the peer still answers datagrams. Each fragment is sent three times. The log repeats unacknowledged entries anyway, so fragments need no acknowledgements. Because this traffic has no congestion control, it is capped at 4 MB/s for each host. The downtime fell to 83 s, which is the 40 s until suspicion plus about nine network crossings.

## The busiest host at an 8 s lease

At 80 hosts and a load average of 40, the lease thread used 0.37% of a core on the median host and 0.51% on the leader. Of its samples, 63% were in the kernel, 10% in the cryptography, and about 1% in the derivation of XChaCha20's subkey, so caching that was not worth a change. The cost is about 10 us for each datagram.

| Option | Result |
|---|---|
| Each host omits surplus voters in its own order, and the leader answers every second renewal | Chosen. The highest ids were never omitted, and handled 496 datagrams/s like the leader. The leader now handles 417, and the mean stays at 360. |
| Read nothing for 1, 3 or 10 ms after a broadcast | 0.40%, 0.39% and 0.35% against 0.39%, with the variants drawn by host in one run. Wakeups fell from 21 to 13 a second at 10 ms, so they no longer dominate. Rejected: a later receive time postpones every fence. |
| Omit the leader like any voter | Rejected on paper: it would hear a host half as often, and count it as silent under a smaller delay. |
| Aggregated rounds while the network is healthy | Rejected on paper: a host that reaches only a collector would keep its lease in small clusters too, and followers would lose the other hosts' health. |

In three alternating runs each on a shared machine, daemon plus watchdog of the busiest host used 0.95%, 0.87% and 1.04% before, and 0.84%, 0.90% and 0.95% after. The median rose from 0.47% to 0.50%. The ranges overlap, and the second build includes unrelated changes.
