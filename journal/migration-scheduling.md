# Migrations at the link's speed

**Problem.** 0.6.0 ran 2 migrations for each source, 4 optional ones in the cluster, and each at 256 MiB/s. A queueing model gave 1,520 s for a rack's drain, 7,680 s for its return and 7,008 s
for its refill, where 25 Gbit/s links need about 250 s. The limits protected no slow link either: 256 MiB/s saturates 1 Gbit/s. Nothing limited a destination, and one received 17 migrations at once.

## Slots

A host has slots for each direction: its link's speed over one stream's 400 MiB/s, plus one, from 2 to 8. **The 400 MiB/s is an assumption** about a tunnelled migration; no run here had a link that fast.

| Option | Why not |
|---|---|
| A higher fixed count | 8 streams on 1 Gbit/s give each 13 MiB/s, and a busy guest never converges. |
| A count that follows the measured throughput | Not built. The leader would need each host's samples, and a preview could not tell a duration. |
| A source's slot and the target's end together, at the source's exit | A host then had 7 targets that had not yet written, with 4 slots. A target now keeps its slot until it has resumed. Its first write can still follow the next target's launch by some milliseconds. |

The rebalancer stopped at the first move without a free slot. It now passes that move, and those that depend on it.

`qfence-planning-bench migrations --fleets 1 --full 60 70` drives the real planner, with 80 hosts and 3,200 VMs. The model sends each page once, at no more than 85% of a link, with 2 s of setup,
and has no limit at the racks' uplinks. Seconds, with the ratio to the busiest link's time at its full speed:

| Links | Full | Drain | Return | Refill by rebalancing |
|---|---|---|---|---|
| Any from 10 Gbit/s, `--fixed-limits` | 60% | 1,596 | 8,442 | 7,632 |
| 1 Gbit/s | 60%; 70% | 7,608 (1.18); 7,609 (1.18) | 7,607 (1.18); 7,607 (1.18) | 6,946 (1.25); 7,524 (1.30) |
| 10 Gbit/s | 60%; 70% | 848 (1.31); 857 (1.33) | 847 (1.31); 841 (1.30) | 841 (1.50); 941 (1.62) |
| 25 Gbit/s | 60%; 70% | 405 (1.57); 445 (1.72) | 405 (1.57); 445 (1.72) | 455 (1.81); **664 (2.62)** |

At 25 Gbit/s, one VM of 128 GiB needs 328 s in one stream, which is more than the link's 258 s. The refill also starts large VMs of higher priorities late, by [design](failback.md).
Parallel streams for one VM would lift that bound, but libvirt offers them only without the tunnel, which gives migrations their encryption.

## The rate

| Signal | Why not |
|---|---|
| The source's round trip to a majority | It misses the target's downlink. |
| Each voter's answer to a renewal | It comes once or twice a second, and not at all in aggregated rounds. |
| The leader collects all hosts' health, and sets rates | The orders cross the congested link. |
| **Lease datagrams from the source to the target, every 47 ms** | Chosen. They take the migration's path if the leases share it, and otherwise permit full speed. |

A datagram is late if it is lost, or 100 ms slower than the least round trip; QEMU sends in bursts of 100 ms. Each 500 ms, a fifth of late ones lowers the rate to 85% of the measured speed, and four fifths to 60%.

`bench/saturated_link.py` drains two of six hosts with QEMU guests, which each rewrite about 1 MiB/s. One link with a deep queue carries all migrations, leases and storage traffic. Single runs, at a load of 57 to 128 on 32 cores:

| Link, queue | Guests | Version | Drain; one copy needs | One-way delay: median, p99, longest | Pauses |
|---|---|---|---|---|---|
| 200 Mbit/s, 4 s | 8 of 96 MiB | 0.6.0, long lease | 39 s; 32 s | 189, 383, 419 ms | 0 |
| The same | | Paced, short lease | **65 s**; 32 s | 2, 259, 330 ms | 0 |
| 1 Gbit/s, 2 s, aggregated rounds | 12 of 256 MiB | Paced, short lease | 45 s; 26 s | 17, 85, 123 ms | 0 |
| 100 Mbit/s, 8 s | 8 of 64 MiB | 0.6.0, long lease, 4 for each host | 48 s; 43 s | 848, 1,130, 1,177 ms | 0 |
| The same | | Paced, short lease | **149 s**; 43 s | 0, 235, 386 ms | 0 |

Pacing is slower than 0.6.0 on the slow links. The first guess was the higher concurrency, but the last two rows have the same. The guests explain it: while they migrated, they completed 0.9 of their 18 disk writes
a second under 0.6.0, and 14.2 when paced. A starved guest dirties no memory, whereas these 8 dirtied most of the link's 12 MiB/s. Fewer migrations at once would resend less, but a host gives up slots only after a
migration has met the congestion, so a drain's first ones all begin. Pacing also uses 81 to 85% of the link instead of 93 to 95%.
0.6.0 did not pause either: TCP's windows bound its queue, and its lease is long.

The first rig shaped the loopback's egress, and showed delays of 2 ms at 99% use. That proved nothing: TCP limits a queue on its own host. The queue is now on ingress, and the senders use Reno.

## Upgrades

0.6.0 stores its defaults like an operator's values. Converting each value alone would turn a deliberate 2 × 50 MiB/s into 8 × 50.
The first version made all three automatic if none was changed. The test of released data refused that, rightly: an operator may rely on the defaults. So an upgrade keeps them, and one command opts in.
