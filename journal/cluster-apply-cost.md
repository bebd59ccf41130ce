# The cost of applying a recovery

**Problem.** Every replica applies three updates for each recovered VM: the fence, the start and the report. With
1,000 replicas on one machine, that saturates the CPUs.

We decoded a snapshot of 1,000 hosts and 40,000 VMs, and applied the recovery of 9,614 VMs with each stage divided into
1, 20 or 200 entries. A copy of the state was kept after each entry, as the daemon keeps one for the API thread. The
machine was shared and heavily loaded, and repeated runs differed by up to a factor of 1.8.

| CPU milliseconds for all three stages | 1 entry | 20 entries | 200 entries |
|---|---|---|---|
| unchanged (two runs) | 74, 99 | 189, 218 | 150, 163 |
| prefetch a chunk's reference counts before copying it | 82, 88 | 79, 138 | 94, 109 |
| that, and one VM in a leaf instead of four | 111, 119 | 138, 138 | 98, 127 |
| unchanged, with one copy before the recovery and none during it | 85, 93 | 59, 64 | 77, 87 |

The profile has no dominant function. The time is spread over `malloc`, `free` and the reference counts of copied
chunks.

Prefetching looked like a gain of 1.5 to 2 times, but medians of five alternating runs did not confirm it: 126, 178 and
196 ms against 134, 226 and 197 ms unchanged in one series, and 109, 222 and 139 ms against 129, 164 and 147 ms in
another. Also prefetching each VM's definition and history, and reserving the events, gave 123, 186 and 173 ms in the
first series. We kept none of these changes.

Fewer copies do help, by 2 to 3 times when a stage has many entries. That needs the daemon to copy the state only when
the API reads it, which is not implemented.
