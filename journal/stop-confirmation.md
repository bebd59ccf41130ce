# When a stop counts

On separate machines, the block service logged three old instances' `close` 8 to 23 ms after their successors'
`open`. The watchdog had reported each stop at the exit of the process. That exit sends a reset, but neither the
reset nor an earlier write has arrived by then. The lab reproduces it with `hold_writes`: the VM got its new epoch
2 s before the old connection ended.

## Stand-in VMs

| Option | Result |
|---|---|
| Wait one fence margin after each stop | Rejected on paper: each relocation takes 0.5 s longer, and a longer delay still passes. |
| Ask the block service to close the old connection | Rejected on paper: that is storage fencing, which `audit` mode must do without, and an `open` can still be in transit. |
| Copy the socket with `pidfd_getfd` before the kill | Rejected on paper: a crashed VM has no socket left to copy. |
| The VM hands over each connection; after its exit the watchdog sends a FIN and waits for the service's | Chosen. The service reads in order, so this is a proof, for one round trip. |

A reset is not taken as a proof, because a proxy can send it. It and a timeout of 3 s are followed by the margin. A
lost lease waits for nothing, since those VMs restart only after the fence. The watchdog then resets the connections
itself, which is sooner than the exits of the killed VMs did.

The versions ran alternately on a shared machine. Each figure is the median of one run.

| | Before | With the drain | Also the two savings below |
|---|---|---|---|
| `stopping` to its confirmation, 9 hosts, 100 relocations/s, ms | 2.4, 2.5, 2.5 | 2.7, 2.8, 2.5 | not run |
| `qfence-launch-bench`, 800 VMs and 8 shards, ms | 47, 40, 53, 43 | 47, 43, 69, 48 | 44, 49, 52, 44 |

We had guessed that the handover would cost nothing measurable. It wakes the watchdog once more, and each new child closes
half as many descriptors again. Two savings offset most of that. The watchdog no longer visits every instance to find
the next drain timeout (1% of a launch's samples), and the VM skips glibc's `readlink` of `/proc/self/exe` (25 us of its
584 us start). Linking it without RELRO or separate code segments gained 15 us each; we kept that hardening.

The cost of holding the socket: if a VM dies while its watchdog is frozen, the connection stays open until the watchdog
runs or is reset. No stop is reported in that time, and the reset precedes the deadline.

## QEMU guests without epochs

A first fix waited 0.5 s after every stop. A model review found that too short. A killed or crashed QEMU can leave
as much I/O in an iSCSI or RBD path as one on a fenced host, for which we wait `io_drain_ms` too. The cluster added that
time only if the host had already reported lost storage. A FIN proves nothing here, because such servers execute
requests out of order. So the drain time now follows each kill and crash, and only a requested shutdown keeps 0.5 s.

The host waits before it reports. A flag in the report would show the VM as queued meanwhile, but replicas of two versions
would then compute different states. A crash during a requested shutdown is mistaken for that shutdown.

## One drain time on a host without storage

There the host waited `io_drain_ms` before its report, and the cluster again after it. The cluster's wait is part of the replicated
state machine, so removing it would make replicas of two versions diverge. The host therefore omits its own.

That alone would be unsafe: a delayed report of restored storage can commit just before the stop, and then nobody waits. So the
host repeats the loss in the same proposal, and the leader keeps that repetition if its next entry would otherwise restore the
storage. A leader of 0.3.0 or earlier lacks the second rule. It skips the wait only if the storage fails, returns and fails
again, and both reports reach it between two entries.

That was 04f71d4, and we reverted it. Saving 10 s in a rare case does not justify any window without the wait, even one that exists only
during an upgrade. Such a host waits twice.

## A paused watchdog in a storage cut

The lab's proxy discards a VM's pending write when its connection closes, which the paused watchdog's copy of the socket
prevented. `kill_vm` now names the connections to the proxy. Resetting them through `pidfd_getfd` would need no new
command, but containers often forbid that call.

## Writes that are held for longer than the timeout

The timeout of 3 s confirmed a relocation's stop while the network still held a write, which landed 5 s after the successor's first. A live host now waits for the service's FIN without a limit.
Our first exception, a host that has lost its storage, failed the same scenario: the storage probe is held too. The short wait now applies only if the VM moves because of lost storage, or 30 s after the stop began.
