# A strict checker without false alarms

The checker reads only the evidence files. A rule that is too loose hides a bug, and one that is too
tight teaches people to ignore it. Each rule has a synthetic sample that fails it, and the `sabotage`
action makes real processes fail P1 and P2.

## Choices

| question | rejected | chosen |
|---|---|---|
| Which deadline binds a write? | The host's latest: a new incarnation would cover a surviving old VM. | That of the incarnation under which the instance opened its disk. |
| Is "no overlapping writes" enough for P2? | Yes: but after a power loss, a restart 1 s later overlaps nothing. | A start elsewhere also waits for the deadline, unless the old host could confirm a stop. |
| When does an instance use capacity? | Until its `close`: another shard can log the successor's `open` first. | Until its last write, and separately by the committed reservations. |
| Who is in a minority? | The smaller side of each `partition`: wrong for partial, one-way and overlapping cuts. | Whoever is outside a strongly connected majority. Voters that all cuts treat alike are one vertex. |
| A run that ends 10 s after a fault, with VMs still down | A violation: P3 allows 120 s. | Counted in `unrecovered_vm_count`, which the tests and benchmarks require to be 0. |

## Wrong guesses

The first seven nemesis runs (100 s each) gave two alarms, both in seed 6, and both were the checker's.

- **"A majority must be connected at one instant."** A host in a group of 4 of 9 voters sent a renewal.
  A paused voter resumed, and granted it from its socket buffer, after two of the first four had been
  cut off. No majority was ever connected, yet five voters had granted. P5 now considers only the cuts
  that were in force for the whole of a request or a renewal.
- **"An accepted write after the deadline is always P2's."** `hold_writes` delivered writes 4.3 s after
  the deadline. No successor had opened the disks, because there was no quorum, so `enforce` mode
  accepted them. The host had sent them 11 s before its deadline. The first rule excused any rejected
  write of such a host at any time; the new one excuses writes only within 1 s of the hold's end.

## Verdicts that could not fail

The lab called a 130 s outage "P3 held": each pass through `queued`, and each loss of the quorum
however short, started the 120 s again. Now the queue and a loss of under half a lease only pause
the count. A longer loss still restarts it, because it can cost the survivors their leases.

A run in which every host was reset exited 0, since no promise names that. The second checker has an
exact rule, but it knows only some actions and depends on timing. The lab's new `no-cascade` verdict
uses a rule that needs neither: voters that no fault has touched reach each other, so while they are
a majority none may lose its lease. It misses a needless fence of a host that had any earlier fault.

`crash` kept unsynchronized data, so it did not test `fsync`. Copying each file at every `fsync` would
cost its whole size. The preload library instead logs the bytes that each `pwrite` replaces, and
deletes that log at `fsync`. Creations and renames are not undone.
