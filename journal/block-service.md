# The block service: nbdkit or a server of our own

The block service is the evidence for every promise and lies on the recovery's critical path: 800 VMs
open their disks at once, and each open must make an epoch durable. All figures are from one 32-core
virtual machine that other work shared, so only alternating runs are comparable.

## nbdkit plugin against an event loop

`bench/block_service/compare.py` holds 3,200 stand-in VMs at 9,600 writes/s on one server, kills 800,
and launches them again from 16 shells. "Restart" runs from the first launch to a VM's first write.
The plugin is the least that would do: an `O_DSYNC` epoch write, an epoch check and a log.

| three alternating runs | threads | RSS | steady CPU, % of a core | restart p50, ms | restart p99, ms |
|---|---|---|---|---|---|
| nbdkit 1.32, one thread per connection | 3,201 | 62 MiB | 102, 98, 101 | 155, 127, 147 | 263, 241, 253 |
| event loop, one shard | 6 | 11 MiB | 38, 40, 44 | 169, 155, 128 | 229, 221, 173 |

The plugin was measured first, before any server code existed, and gave 153-166% and a p99 of 395-607
ms. That suggested a large gain in latency, which was wrong: in alternating runs the medians are
equal, because launching the processes dominates. The decision stands on threads instead. With 12,000
VMs, nbdkit would add 12,000 threads to the VMs' 12,000 and the daemons' 6,000, against a `pid_max` of
32,768. A single thread also gives the log a total order and makes check-then-write atomic with no
lock; the plugin has neither property.

The price is our own NBD negotiation, which is tested against QEMU and fio and fuzzed.

In a profile of the steady state, 69% of the server's time is in `send`, half of that waking the
client, and 11% is in `pwrite`. Mapping the images instead of calling `pwrite` could therefore gain
little, and was not tried. More shards are the way to add capacity.

## Durable epochs

Each disk has one 512-byte slot in a preallocated file. One thread of its own commits all slots that
changed during the previous commit with one `fdatasync`; four other threads flush data. The owner
changes in memory before the commit, so an old writer is fenced at once, and only the reply waits.

| one open with a new epoch, from Python, three alternating runs | p50, ms | p99, ms |
|---|---|---|
| idle service | 1.9, 1.9, 2.0 | 3.4, 7.2, 11.3 |
| eight fio clients, each limited to 20 MiB/s with a flush every 2 MiB | 2.0, 2.4, 2.0 | 7.7, 7.3, 8.4 |

Slots were chosen over an append-only journal on the guess that a growing file waits for ext4's
journal behind the images' data. This disk does not confirm it: an append plus `fdatasync` in the same
runs took 0.7-0.8 ms at the median, with or without the flushes. Slots stay because they need no
compaction, and because a damaged slot is certainly corruption, whereas a damaged tail of a journal
could also be an unfinished write.

## The order of data, log row and reply

Logging before the write would leave rows for data that SIGKILL prevented, and the lost-data check
would raise false alarms. So the order is data, row, reply. SIGKILL can leave one batch of applied but
unacknowledged writes without rows.

A reset does not discard what the receiving kernel has already queued, so `SO_LINGER` alone would let
a dead VM's last write through after a stall of the service. The server drops a connection's unread
requests when epoll reports the reset.

## The stand-in VM's start-up

| CPU time of one start and exit, mean of 200, three runs | ms |
|---|---|
| static, own NBD client | 0.88, 1.29, 0.99 |
| the same code linked dynamically | 2.79, 1.91, 3.19 |
| with libnbd and its dependencies loaded too | 7.26, 7.20, 7.02 |

libnbd would add 5 CPU-seconds to a recovery of 800 VMs, and the benchmark would measure the dynamic
loader. The VM could save two round trips by sending its option and first read before the server's
replies, but no real NBD client does, so it does not.

## Reads that miss the page cache

Stand-in VMs read only cached data, which hid a stall: the event loop waited for each uncached read, and
real guests that boot after a recovery read little else. The loop now tries `RWF_NOWAIT` and hands a miss
to one of four threads. A file system without that flag sends every read there.

| 16 fio clients read cold images at random; three alternating runs | one open and write, p50, ms | reads/s |
|---|---|---|
| On the event loop | 12.8, 12.5, 14.8 | 7,600, 8,100, 6,600 |
| Misses on other threads | 3.4, 3.3, 3.7 | 13,900, 12,900, 13,200 |

## Many simultaneous opens

Ten client processes held the connections, each writing every 2.5 s, then opened disks again under a new
epoch all at once. Of 40,000 disks, the last of 10,000 reopened ones was written after 261 ms with 41
shards and 272 ms with 5 (one run each). Launching that many processes takes longer.

With 9,000 opens on one shard, the listen backlog of 4,096 overflowed, and those clients waited 1 s to
retransmit their SYN. Accepting the whole backlog at once reduces that, at the cost of the median.

| accepted at once; three alternating runs | overflows | p50, ms | last write, ms |
|---|---|---|---|
| 64 | 3,618, 3,751, 3,750 | 686, 603, 537 | 1,489, 1,424, 1,508 |
| 4,096 (chosen) | 1,465, 1,592, 1,475 | 908, 820, 862 | 1,206, 1,249, 1,246 |
