# Representation of the replicated state

**Problem.** The leader plans on a copy that includes uncommitted entries, and the API thread reads its own copy, up to
hundreds of times a second. At 40,000 VMs, encoding the state takes 98 ms of CPU and decoding it 248 ms (shared, loaded
machine), so any copy that visits every VM is too slow. A lock would let a slow reader delay a recovery.

**Choice.** Tables are three-level trees of copy-on-write chunks. A copy shares the root, and a change duplicates only its
path. Applying the fences of 800 VMs costs 1.7 ms of CPU and their starts 1.5 ms; for about 10,000 VMs, 27 ms and 62 ms.
The what-if plan, dry runs and the rollback of a refused `vm apply` are the same code on a copy. We did not build the
alternatives.

At first a chunk was marked when it was shared, and never written again, because `std::shared_ptr::use_count()` does not
order a reader's last access before the writer's next one. An intrusive count with an acquire load does, and
[saves most of the duplication](cluster-apply-cost.md).

## Decisions that safety forced

- **A stop for a lost lease restarts the VM on the same host.** The stop is verified, so starting elsewhere would keep P1,
  but it could precede the host's deadline and break P2. If the lease is really gone, the new epoch never runs and the
  fence moves the VM.
- **A refusal is stored under its idempotency key.** Otherwise a delayed duplicate could take effect after the client was
  told that nothing was stored. For the same reason the leader does not refuse a relocation to a silent host itself: it
  writes the silent hosts into the entry, and the state decides.
- **A restore's epochs derive from the clock alone.** We first wrote "the backup's highest epoch plus a gap, or the clock
  if that is higher". With a gap, a restored cluster's epochs can run ahead of the clock, and a later restore of an older
  backup lands below them.
- **Wrong guess: the lease's fence margin covers a disarmed host.** It does not, because such a host writes long after its
  lease has ended. In simulator seed 19056 one lost power, rebooted, confirmed that its VMs were gone, and was fenced
  while a write was still in flight. `Fenced` now waits a margin after that confirmation.
