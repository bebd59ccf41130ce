# A second fault in a bare majority

## Problem

After the loss of a site, 41 of 81 voters remain, and each commit needs all of them. One survivor with 2 s for each fsync added 22 s to the recovery, where two synchronizations take 4 s. One that crashed and rebooted paused every VM.

## One slow disk

The lab, with 80 hosts, a witness, 3,200 VMs and default settings; two racks lose power. Other work kept the load average at 45 to 103 on 32 cores. Without the slow disk, the last first write follows after 12.6 s, so the limit is about 16 s.

| Version | Runs | Median VM | Last VM |
|---|---|---|---|
| Before, if the leader survives | 2 | 28.5, 34.3 s | 40.8, 34.4 s |
| Before, otherwise | 2 | **No leader after 43 s** | |
| One synchronization for each batch, the disk test on its own thread, and the election's fix | 2 | 20.0, 19.6 s | 24.3, 23.8 s |
| **That with a delay before the next write** | 3 | 17.7, 17.6, 15.6 s | 19.9, 17.7, 17.8 s |

With an 8 s lease, the last VM took 19.7 s without that delay, and 14.0 s with it. The first three changes were not measured separately.

**The election never ended.** The review that found the 22 s had run with a surviving leader. The slow voter's timer ran from the moment at which it decided its vote, so it began the next election before that vote was durable. As a candidate, it then granted the others' pre-votes.
A voter with a pending vote now does neither. In virtual time, none of 60 clusters of 3 to 21 voters had a leader after a minute; now each has one within 3.5 s. That code was unchanged since 0.6.0. The existing test had made every disk slow, which hides it.

**Two files, one wait.** `raft.end` was synchronized after `raft.log`, because a length that includes an unsynchronized record makes a power loss look like damage.

| Option | Verdict |
|---|---|
| Acknowledge before `raft.end` is durable | Rejected: the loss of the last acknowledged record would go unnoticed. |
| **`raft.end` holds the previous length and a copy of the record; both files are synchronized at once** | Chosen. A torn write of either file loses nothing acknowledged, and a damaged last record is now restored. Records above 128 KiB keep the old order. |
| Overlap the writes of successive batches | Not built. The lab's disk would reward it, since its delay is a sleep. |

The lab's disk also serves two concurrent fsyncs in the time of one. A device that serializes them gains only from the other three changes; none was measured.

**The delay.** A rack is revoked in two or more entries, up to 0.5 s apart. The slow voter began the write of the second at the instant at which the first committed, so the `Fenced` that this commit caused missed it by milliseconds. Each step thus cost two writes. An eighth of the last write's time lets it join.

What remains is a third write, for the hosts of the second `Revoke`. A withdrawn start costs two further commits, which its estimate of 0.5 s ignores; that was the tail of the slower runs.

## A survivor that crashes

The leader knows what that voter had acknowledged, and the other 39 know that no term has passed. That cannot readmit it, because these two histories look the same to all of them:

1. The voter crashes, and returns with its disk.
2. It is cut off from the survivors, and reaches the 40 others, which were only partitioned. It has the newest log, so they elect it, and it acknowledges a request. Then it crashes, and its disk is rolled back.

Both take a few seconds. Counting it after the second loses that request, and a `Revoke` if it was one. This is `peers_confirm_position` in `spec/reboot.pml`.

| Way to tell them apart | Why not |
|---|---|
| An election needs two survivors while hosts are fenced | The only dangerous quorum is the lost site with one survivor, so this is safe. But that is a majority, and P4 and P5 promise that any majority works. |
| Record each new term in the host's slot first | Elections would need the storage, which a witness lacks. |
| Trust the disk | That is `trust_intact_disks`. |

So `status` warns as soon as the majority is bare, and names `host remove` and `accept-bare-majority`. Removing two of the 40 lost hosts restores a margin of one.

## Two failures in a row

A second rack lost power 12.5 s after the first, while it was launching that rack's VMs. The last VM wrote again 27.5 and 27.3 s after the first fault, which leaves 92 s of the two minutes. Launches took 100 ms each. Each second by which the second failure comes later costs that VM one more.
