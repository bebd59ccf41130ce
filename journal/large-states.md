# Large states: parse once, and work off the fencing thread

## The problem

With real domain XML, 0.6.0 broke within its documented limit of 100,000 VMs. At 99,000 VMs of 10 KiB nothing committed any more. A host with an empty disk
restarted in a loop at 93,000. One `vm set --tag` stalled the leader for 37 s, and `vm apply` refused the cluster's own export above 48 MiB.

Every figure below is from a shared 32-core machine with a load average of 60 to 200. Wall times are inflated severalfold, and CPU times by up to two.
Each is from one or two runs. The 0.6.0 figures are from the earlier review, on a quieter machine, so the columns were not alternated.

## The stuck cluster had two causes

1. SQLite refuses a value above 10^9 bytes. The store now writes a snapshot in rows of 64 MiB, and the state decodes it record by record.
2. That was not enough: the upgraded daemon was not ready after 150 s, and logged no election. Three stack samples all showed
   `LeaseViewBuilder::refuse_stored_revocations`. It applied every uncommitted entry to a copy for each new view, and each term needs a view.
   With failed inventories in the log that took 4 s or more, so each election timed out and the next term began. The scan is now cached by the position of its last entry.

The first guess, the claim guard's `compute_uncommitted_state()`, was wrong: it runs once. A second false trail was the test's own: restoring a copy of the
stuck directory put it behind the watchdog's mark, and the host rightly refused to count itself. A fresh reproduction with 0.6.0 was ready 21 s after the upgrade,
and 6 s after the next restart.

## Decisions

**One parse.** `DefinitionSummary` holds all that the indexes read. Two differences between the old parses had to stay, because 0.6.0 replicas apply the same entries:
offers and pools honour a declared encoding while disks do not, and some readers used the partial tree of malformed XML. The refusal, which is only displayed, is now
checked on the common tree, and on its own parse only if that check fails. A summary costs about 55 us, of which the parse is 15.

**Delay the input instead of lagging the state.** The obvious design lets the applied index trail the commit index. The lease view assumes that they are equal: a voter
forgets an appended `Revoke` once it commits, because the state then has it, and a recovered voter grants from its state. Each would have needed a new proof.
Instead a follower postpones *learning* of a commit or of a snapshot's last chunk until a task has the result. Raft and the leases already tolerate that as message delay.
While it decodes, it reports the offset of the last byte, since a leader starts over at the full size, and answers at most twice in a heartbeat interval.

**The leader prepares a large request on a copy.** The result holds only for that end of the log. Letting every entry overtake it could starve it, and holding all would delay a fence.
So reports, plans and requests wait, while a revocation or fence goes first and the task repeats. The commit takes over the prepared state, so the leader applies it once.

**Compressed segments.** Writing 1 GB through SQLite's write-ahead log cost the disk thread 20 s of CPU time, during which no entry became durable.
With one Zstandard frame for each 4 MiB, the database has 8 MiB. The test's XML is unusually repetitive, so real definitions will compress less.
Only feature version 3 may do this, so a large compaction waits until a new leader has had its chance to raise the version.

**Batches in the CLI.** A staged upload would keep an inventory atomic, but its last entry would hold every host for many seconds. The CLI instead checks all batches by dry runs, skips
the unchanged ones, and keeps new VMs disabled until their rules exist. That doubles the work of a first import.

## Where the time goes

`qfence-step-bench`, 100,000 VMs of 10 KiB, CPU milliseconds of the busiest of three hosts:

| stage | longest step | entry tasks | snapshot tasks | 0.6.0, all on the fencing thread |
|---|---|---|---|---|
| Add, in requests of 4 MiB | 23 | 20,900 | 7,500 | 10,300 for each 40 MiB, at 93,204 VMs of 5 KB |
| Edit every VM | 13 | 4,300 | 2,100 | 37,000 |
| Add a datastore | 0.2 | 460 | | |
| Catch up from an empty disk | 6 | | 11,300, mostly on 8 threads in a daemon | a restart loop |
| Remove every VM | **210** | 6,300 | 3,000 | |

| real daemons, 99,900 VMs | seconds | target | limit |
|---|---|---|---|
| Restart | 9.3, 14.3; 6.2 for a sole host | 5 | 0.2: one parse of 15 us for each VM, on 8 threads |
| Catch-up | 16.6, 24.9 | 10 | about 1.2: that, and compressing 1 GB once |
| Edit of every VM | 9.4, 15.3, 17.0 | 2 | about 0.1: one new record for each VM |
| First apply; export; apply of the export | 291; 79; 152 | works | about 1 each at 10 Gbit/s |

All three timed targets are missed on this machine. At 80 hosts and 3,200 stand-in VMs, three alternating runs of `qfence-state-bench` showed no difference beyond their noise.

## What stands in the way

- An edit costs 40 us for each VM. The guess was that copying the XML dominates. In the profile it is under 10%, apart from page faults in a daemon. Cache misses in the name and
  claim maps take 30%, the audit record 13% and the selection 11%. A tag edit still copies the XML once, because it is a field of the protobuf `VmSpec`. Disk records remove that.
- The leader applies an edit, then each follower, and the API compares and checks it again on its own threads, each with its own copy of 1 GB.
- A restart builds the indexes on one thread, and replays up to a quarter of the snapshot's size.
- A removal emits an event for each VM, which the node's thread copies and logs.
- The CLI needs 77 s of CPU time for a file of 1 GB. It parses the TOML and checks each definition on one thread.
