# The cost of applying a recovery

**Problem.** Every replica applies three updates for each recovered VM: the fence, the start and the report. With
1,000 replicas on one machine, that saturates the CPUs.

## First attempt

We decoded a snapshot of 1,000 hosts and 40,000 VMs, and applied the recovery of 9,614 VMs with each stage divided into
1, 20 or 200 entries. A copy of the state was kept after each entry, as the daemon then kept one for the API thread. The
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
the API reads it.

## Second attempt

The first benchmark was wrong: it applied the log to one replica with warm caches. `qfence-state-bench` (`./run build
qfence-state-bench`) alternates between 100 replicas of 1,000 hosts and 12,000 VMs. The floor is about a microsecond
for each command: a few cache misses in sequence.

CPU milliseconds for one replica to decode and apply, as median (range) of three alternating runs on a heavily loaded
machine. Each row includes those above it.

| | recovery of 2,912 VMs | 5,000 requests and their 4,815 commands |
|---|---|---|
| a copy of the state after each step | 45.7 (39.7 to 47.3) | 54 (46 to 65) |
| no copy | 18.0 (14.7 to 18.4) | 32 (29 to 33) |
| fewer allocations and pointers | 6.7 (6.1 to 9.5) | 20 (19 to 23) |
| prefetch through `find()` | 5.7 (4.4 to 6.6) | 25 (25 to 26) |
| prefetch without reading the slot | 3.4 (3.1 to 3.5) | 22 (20 to 27) |

With 40,000 VMs, the recovery went from 195 to 17 ms (one run each).

- **No copy.** The API copies the state when it needs it, under a mutex that the node thread holds during
  `Node::take_output`. The price is that a request to the leader can wait for one run of the planner, even a stale read.
  Keeping the last copy for such readers would have brought the duplication back.
- **Fewer allocations**, measured only together: entries decode into an arena, a VM's history is one buffer of varints,
  audit records are plain structures, names and idempotency keys have an open-addressing index, and the events are
  reserved at once.
- **Prefetching** handles 32 commands at a time, one level of pointers after the other. The first version gained
  little. The profile of real daemons showed why: 80% of `find()` was the load of `std::optional`'s flag, so each lookup
  waited for the miss that it was meant to hide. Prefetching does nothing for requests, whose entries hold one command.

In a lab of 1,000 hosts, before the last row, a daemon's node thread used 16 ms on average in the five seconds around
a recovery, 40% of it in the kernel, and took about 400 page faults. The sample included the hosts that were cut off.

**Wrong guess.** We expected the events, which followers rarely serve, to matter. Building and buffering them is about
a twentieth of that profile, so they stay as they were.

**Not reached.** A request with its commands costs about 4 microseconds, 2.5 times less than before. No function
dominates it.

## Third attempt

The benchmark still omitted what a daemon does around `apply()`. It now buffers the events, trims the heap before each
stage of a recovery, counts page faults, and has created a thread, without which `shared_ptr` uses no atomic operation.
`--shared` keeps a copy of the state during each step. The machine was heavily loaded: fault counts repeat within 10%,
times only within a factor of 1.6.

| Fences, placements and reports of 2,959 VMs, one replica | page faults | CPU ms | CPU ms with `--shared` |
|---|---|---|---|
| 0.2.0, before the benchmark had a thread (one run) | 794 | 5.6 | |
| Events encoded in blocks, likewise | 254 | 5.3 | |
| The same, with a thread (two runs) | 254 | 5.5, 5.7 | 19.2, 20.9 |
| Copy-on-write of single records (two runs, at the same time) | 372 | 4.1, 5.2 | 11.3, 12.4 |

- **Events.** The second attempt's conclusion was wrong. Their cost was page faults, and work on the API thread, which moved
  each 144-byte event into a deque and then freed the node thread's vector. They now take about 35 bytes, in blocks that
  change owners unread.
- **Single records**, measured only together: a table slot is copied alone instead of with three neighbors, a branch's
  reference counts are prefetched before it is copied, an update no longer copies the definition's `shared_ptr`, and a
  bitmap sorts the changed VMs. A history now grows on demand, which costs about 120 page faults and shrinks the state from
  7,674 to 6,304 KiB.
- **Request records** are packed into blocks. That cut the page faults of 5,000 requests from 413 to 175. Their time
  (16 and 24 ms, against 20 and 24) did not measurably change.

With only these changes on top of 0.2.0, 400 simulator seeds gave the same fingerprint as 0.2.0.

**Not reached.** No function has over 9% of the profile. Each VM still costs cache misses for its record, definition,
name and history. Decoding an entry in slices would save about 70 faults in each stage; we did not build it.

## Fourth attempt: requests

At 1,000 hosts and 500 requests/s, a follower's largest function was the lookup of a VM by name: 7.5% of its node thread, for a
chain of seven dependent loads. Prefetching had done nothing for requests, because it worked within one entry. Now up to 32
committed entries are decoded into one arena on the stack and prefetched together, including the name's slot, and one
`ApplyResult` is reused. These were measured only together, in three alternating runs on a heavily loaded machine.

| CPU ms of one replica for 5,000 requests and their commands | 0.3.0 | batches |
|---|---|---|
| without idempotency keys | 28.1, 27.4, 26.8 | 17.6, 16.3, 19.4 |
| with keys, whose index is not prefetched | 35.5, 35.2, 36.7 | 27.7, 25.6, 20.6 |

0.3.0 and this version each replayed a log of 83,010 entries that the other had produced, to an identical snapshot.

On the leader, choosing a relocation's destination collected and copied all hosts, and `collect_usable_hosts` alone was 6.5% of
the node thread. Spreading then compared only the first 64 suitable hosts. A relocation now samples 96 hosts. A fixed stride
between samples missed a whole rack in the test, so the sample's start is pseudo-random.

**Wrong guess.** We expected that to halve the leader's share. A sole voter's round of 35 requests took 1.40, 1.28 and 1.54 ms
against 1.81, 1.52 and 1.54, so the ranges overlap. Planning, validating and applying are a small part of a round at 1,000 hosts.

**Not reached.** Each plan still visits all hosts, at most once in 25 ms at 1,000 hosts. `malloc` and `free` were 17% of a
follower's node thread before this change; we did not try another allocator.
