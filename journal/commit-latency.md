# The latency of one commit

**Problem.** At 500 requests/s the p99 was 37 ms at 80 hosts (target 25 ms) and 6 s at 1,000 (target 250 ms). All hosts of
a lab share one virtual disk, with ext4 and no journal. "Quiet" figures are from an otherwise idle 32-core machine, and
"busy" ones from a shared one with a load average of 80 to 1,300.

## The floor

One thread for each voter does one write and one `fdatasync`. Median time until a majority is done, quiet, six runs:

| | 81 writers | 1,000 writers, 8 KiB each |
|---|---|---|
| In place, buffered | 3.8 to 4.6 ms | 78 to 84 ms |
| In place, `O_DIRECT` | 3.5 to 4.6 ms | 61 to 83 ms |
| Appending, buffered | 4.2 to 4.9 ms | 79 to 98 ms |
| `O_DIRECT` without the `fdatasync` (a diagnosis) | 1.8 to 2.3 ms | 16 to 25 ms |

The time follows the number of writers, and the majority finishes only 15% before the last one. A profile shows that this
file system also writes the inode in each `fdatasync`. `O_DIRECT` gains too little for aligned buffers and a fallback.

## The store

SQLite made 4.6 `pwrite` calls for a batch of four entries. Every 90th batch added a checkpoint with three more
`fdatasync` calls, on all hosts in the same round.

1. **Tuning SQLite:** a preallocated write-ahead log, a 16-page cache and a random checkpoint threshold. At 1,000 stores
   the median went from 550 to 361 ms, beside floors of 77 and 141 ms (busy, one run each, so weak evidence). Each entry
   is still written twice, so I did not pursue it.
2. **Chosen: `raft.log` in front of SQLite.** A batch is one record. SQLite keeps the snapshots and the validation, the
   previous format needs no conversion, and most entries are compacted before they would reach it.

`qfence-store-bench`, quiet, three alternating runs. The disk was faster than in the first table.

| | SQLite | `raft.log` | floor |
|---|---|---|---|
| 61 stores, 4 entries: p50 | 3.4 ms | 2.1 to 2.3 ms | 1.9 to 2.3 ms |
| The same, p99 | 9.5 to 11.1 ms | 3.9 to 4.6 ms | 2.7 to 3.5 ms |
| The same, CPU for each write | 341 to 390 us | 164 to 190 us | 101 to 121 us |
| 1,000 stores, 100 entries: p50 | 267 to 305 ms | 47 to 56 ms | 42 to 46 ms |
| The same, slowest of 15 rounds | 352 to 431 ms | 570 to 669 ms | 46 to 57 ms |
| Lab, 80 hosts, 500 requests/s: p99 | 28.4, 27.0, 22.9 ms | 23.4, 24.3, 21.6 ms | |
| The same at 5,000/s | 55, 56, 56 ms | 48, 50, 43 ms | |

The slowest round is worse, presumably because a daemon's first write is now a checkpoint. Opening a directory writes
nothing in return, so a daemon starts on a full disk. The old checkpoint at start also protected against pages that a
failed `fsync` left in the cache only. The files are now synchronized and evicted from the cache before they are read.

## Rounds

I expected the store to settle the 1,000-host case. It did not. A temporary trace of each host's last, durable and commit
index gave these medians, in ms, at 500 requests/s (busy):

| | with `raft.log` | and one round in flight |
|---|---|---|
| Until the leader appends | 25 | 26 |
| Waiting for a round | 50 | 55 |
| Until a majority has received it | 25 | 28 |
| Until a majority has stored it | 256 | 15 |
| Until the leader commits | 22 | 16 |
| Until the client's host knows | 31 | 30 |
| The whole request, p50 and p99 | 448, 814 | 234, 441; in a second run 301, 740 |

The leader waited for a quorum before the next round, but any commit ended that wait. Once a heartbeat had carried
entries, several rounds stayed in flight for good, and every host always had a write outstanding. Heartbeats and commit
notices now carry no new entries during the wait. The second column also includes the change to warnings, below.

The remaining lever is the number of writers. Skipping racks in most rounds would delay the answers to their clients. So
every voter gets every round, and those beyond a majority and a reserve may postpone the write. At 80 hosts (busy, two
alternating runs each) that took the writes for each commit from 82 to 53, the p50 from 21.0 and 24.1 ms to 18.2 and
18.7 ms, and the p99 from 37 and 52 ms to 35 ms. The price: a committed entry reaches the last 40% of the disks up to
0.1 s later, or 1.2 s at 1,000 voters. My first comparison showed no gain, because the leader never encoded the delay.

Both changes together with a longer heartbeat interval, at 1,000 hosts and 500/s (quiet, alternating runs). I did not
separate their shares at that size. The first half second of the load is now the slowest.

| | p50, ms | p99, ms |
|---|---|---|
| d0ce979: `raft.log`, rack relays and the change to warnings | 341, 357, 335 | 509, 604, 510 |
| 990aae0 | 139, 136, 128 | 245, 245, 239 |

## Notifications and batched rounds

A later trace at 1,000 hosts and 500/s had a p50 of 241 ms and a p99 of 700 ms, with two causes.

- The client's host learned of the commit 41 ms late in the median, as one of 1,000 recipients of the next round. It now
  gets a message of its own first, after 3 to 4 ms. That removed the objection to skipping racks, so voters beyond the
  reserve get every fourth round. This saved only 10% of the node threads' CPU time, where I had expected a third.
- For the first two seconds a quorum took over 200 ms. A late quorum made all voters write, which kept it late.

Never letting all voters write removed the slow start (p50 116 ms, p99 212 ms), but failed two tests: an idle cluster's
entry was no longer on every disk, and the loss of the prompt writers cost one more wait. So all still write after a
pause, and after a late round in which some postponed; a late round of all is followed by a small one. That gave 122 and
236 ms. A variant in between gave 122 and 304 ms. Each is one traced run; `baseline.md` has alternating ones.

## Warnings at the start of a burst

A host skips the headroom check under load, but sees load only in committed requests. The first requests of a burst
therefore waited for a refresh of the headroom and then for their own check: up to 1.4 s after their commit, at 1,000
hosts. The refresh now follows the check, and a response does not wait if its commit reveals load. The longest wait in
the next trace was 0.24 s.

## A fence that looked 0.5 s late

One recovery at 5,000 requests/s had an overhead from the last renewal of 1.16 s instead of 0.69 s. I guessed that a slow
commit of `Revoke` had missed a renewal interval. In one of four further runs, the last revocation was 0.43 s before its
host's deadline instead of 0.93 s, and the last fence 1.03 s after it instead of 0.53 s. Both moved by one renewal
interval, and the revocation still had 0.9 s to spare.

That is what a cut during a renewal produces: the voters grant it, the grants never arrive, and the fence must wait for
a lease that the host never knew. Load makes a renewal last longer. Cutting only the replies 0.5 s before the partition
gave the same shift without load (0.7 s, 8 hosts). The VMs are no later than at the worst renewal phase: that run's
overhead from the fault was 0.64 s. I did not capture the lost grants themselves, and changed nothing.

## What did not help at 1,000 hosts

A profile showed up to ten idle cores while requests waited, and single cores backlogged for 200 ms. I expected explicit
placement to fix that. Each variant below ran for 4 s at 500 requests/s, twice, interleaved with the default in one lab.
The machine had up to four cores of CPU steal in the first series and about one in the others.

| Variant | p99, ms | The default in that lab |
|---|---|---|
| Each proxy's stream thread pinned to a core | 300, 473 | 239, 371 |
| And each daemon | 304, 346 | |
| And each watchdog with its VMs | 676, 1,521 | |
| A scheduler slice of 0.2 ms for the API thread | 184, 226 | 195, 258, 206 |
| And of 0.5 ms for the leader and the relays | 180, 195, 219 | |
| And `SCHED_BATCH` for the other followers | 276, 165 | |
| The leader, the relays and the API threads at a higher priority | 404, 256 | |
| mimalloc, in a lab of its own | 224, 262 | |

Pinning is worse, and the slices gain less than the spread, so none was kept. mimalloc saved about 8% of the node threads' CPU
time, too little for a new dependency. The slowest phases are those in which the hosts write snapshots to the shared disk.

Two small changes stayed, neither measured alone. The first round after a pause has a reserve of 64 writers instead of all
voters, which changes nothing up to 129 voters. And the hosts extend `raft.log` in different rounds.

One run had a median of 1.4 s, with 475 ms for a majority of fsyncs. The kernel here writes dirty pages back after ten minutes,
and an earlier lab's were due then; that is the likely cause. The benchmark now calls `sync` before each run.
