# Definitions apart from the hot state

## The problem

After [large states](large-states.md), 100,000 VMs of 10 KiB still missed every target. The XML was a field of the protobuf `VmSpec`, so each edit copied it several times on the leader,
and each restart, catch-up and replica parsed it. Three kinds of step exceeded 50 ms, and admission control served 440 requests a second.

All figures are single runs on 32 shared cores with a load average of 50 to 140. That doubles CPU times, mostly through cache misses, and wall times more. The versions were not alternated.

## How to share the XML

| option | verdict |
|---|---|
| Let several `VmSpec`s own one string, with `set_allocated` and `release` | No caller changes. But a protobuf library that is built without `NDEBUG` moves and deletes that string. Not built. |
| Keep a packed form in `libvirt_xml` | A caller that forgets to unpack compiles, and reads garbage. Not built. |
| **`StoredSpec`: the other fields, and pointers to the text and the summary** | Chosen. It has `VmSpec`'s accessors, and each copy of the XML is a visible `make_message()`. |

Content addressing gains nothing between VMs, because each text has its name and UUID. The specs of one VM share equal text. For compression, the benchmark's definitions gave:

| | plain | one Zstandard frame each | with another definition as dictionary | in a segment of 4 MiB |
|---|---|---|---|---|
| Bytes for each VM | 9,635 | 1,014 | 239 | 177 |

Entries and snapshots already use the last column. Separate frames would make them six times larger. A dictionary would take a daemon from 1.5 GiB to about 0.6, but is replicated state
with its own collection, and outlives the VM whose secrets it holds. No timed target needs it, so **the text is plain in memory**.

## Stored summaries

A replica that parsed a summary again with a corrected parser would differ from one of the earlier release, and fences and plans are applied by each replica. So the stored summary is authoritative,
and only a leader replaces it, through a state delta. Whether two summaries are equal is decided by value: after a snapshot, a replica shares other objects than the leader.

## What each step gained

`qfence-step-bench --parts definitions`, CPU ms of the busiest host. The last column also has 10,000 rules and requests of 48 MiB instead of 4.

| | before | `StoredSpec` and stored summaries | and the changes below |
|---|---|---|---|
| Edit every VM, on the leader | 12,300 | 1,040 | 1,730 |
| Load the state at a restart, all threads | 16,900 | 7,100 | 5,950 |
| Catch up, all threads | 16,200 | 5,900 | 6,100 |
| Add all VMs, on the leader | 46,700 | 34,000 | 37,600 |
| Remove all VMs, on the leader | 9,800 | 7,100 | 5,800 |
| Longest step: add; remove | 11; 156 | 10; 196 | 11; 1 |
| Longest step of a new leader with an uncommitted edit of every VM | the whole edit | the whole edit | 19 |

- A prepared entry's events are moved instead of copied, and the event log's thread formats them. The step benchmark had missed a worse case: each of 10,000 rule events waited for the daemon's log.
- The API's thread compresses a large inventory, and a task of the leader decodes it. A request can then overtake an earlier one, which exposed a gap in the admission checks' order. Checks now start after the pass over the queue.
- A candidate delays the votes for it until a task has applied its uncommitted entries. Raft tolerates that as message delay. Creating the controller later would have needed a leader that commits nothing.
- A `ChunkedMap` bucket holds pointers, so its copy duplicates no key. We expected adding VMs to halve; it did not change beyond the noise.
- The rule set is rebuilt only if a change touches a tag that a rule names, or a priority that a rule passes on.
- The CLI parses TOML and checks XML in parallel, and sends 16 MiB at a time. With faster JSON output and CRC-32, the receiving daemon's CPU time fell from 192 to 141 s for a first import, and from 33 to 21 s for an unchanged one.

One run with requests of 16 MiB had a step of 63 ms while adding VMs, which no later run repeated.

## Allocators

`malloc` and `free` take 20 to 45% of a bulk change. At 25,000 VMs, the whole benchmark took 34.0 s of CPU time with glibc, 29.3 s with its huge pages, and 25.3 s with mimalloc;
the leader's edit took 320, 373 and 293 ms. That is too little on the critical path for a dependency. `qfenced` only disables glibc's fast bins: `malloc_consolidate` had 5% of the samples,
and runs in whichever thread allocates next. That was not measured by itself.

## Where the time goes

| | limit | what the profile shows |
|---|---|---|
| Edit of every VM | 0.1 s: one new record for each VM | In sequence, CPU seconds: the leader's handlers, delta and own replay 2.3; the client's host's replay 0.9; its response 1.5, before that became plain text; the CLI 0.8. No function has over 6%. Most are cache misses on the 100,000 records. |
| Restart, catch-up | 0.2 s: 1 GB decompressed on 8 threads | About 6 s of CPU time. Two threads build the indexes; the rest is parallel. |
| First import | 1 s at 10 Gbit/s | 3 ms for each VM in sequence. Each batch is sent twice, and parsed as JSON at about 100 MB/s. The API and its dry run parse the XML several times; only replicas never do. |
| Removal of every VM | 0.1 s | 60 µs for each VM on the leader, for erasing it from five indexes twice. On an overloaded machine that exceeds the request timeout. |

## Admission control

Each check took a round trip between two threads, and the next could start only in the leader's next step. Up to 32 requests now share one, each checked against the state with its admitted predecessors.
If one of those is not appended after all, the later ones are checked again. The worker ends a batch after 3 ms, since 32 checks of a shortage would take a minute.

At 500 requests a second, 80 hosts, 3,200 VMs and 644 rules, the checks took 0.65 ms of CPU time for each request, and the node's thread 0.86 ms. About a sixth of the latter went into evaluating each waiting request in every step, which it no longer does.
A third of the former is the solver, for the 2% of the requests that are refused. The run's p99 was 6.6 s at a load average of 72, so it says nothing about the target of 25 ms.
