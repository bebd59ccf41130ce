# Verifying the short lease as a whole

## Problem

The short lease had four small Spin models, each of one part. Their composition with voter changes, disarming, restarts, aggregated
rounds and the upgrade was only reasoned, and the watchdog, the lease engine, the state and the slots were written at the same time.

## What the review and the models found

All of these were found before the code existed, so no seed ever failed on them. Each safety rule now has a variant and a mutant.

| Finding | Consequence | Rule |
|---|---|---|
| `lease_ms` can fall below the short lease while a generation is in force | The long proof would precede the logged deadline | No deadline exceeds that of the long lease |
| After a win, the log still enables that generation | A slot that is lost and created again is open to the leader's mark | A slot is created only once the newest generation is disabled in the log |
| `host confirm-off` revoked without a mark | It turned 12 s into 45 s | A second `Revoke` may add the mark |
| With 1.5 s of one-way delay, an aggregated round takes 6 s, and the win arrives at 5.75 s | A pause at 5.5 s | The broadcast fallback is sent at a lease age of 2 s |
| A failed slot was probed every 5 s | A failure 5 s after a storage outage took the long lease | A failed slot is probed more often |

**The grace after a storage outage** was 25 s. The leader probes the very slot that the host writes, so the two differ only by the
writer's own retry: 2 s to replace a connection, and 2.75 s to write. In `spec/short_timeline.pml`, 5 s hold and 4.5 s do not. With a
writer that waits for TCP's backoff (8 s in the model), 5 s fail too. The 2 s are an assumption about the writers, not a measurement.

## The simulator

The stores are nodes of a second `SimulatedNetwork`, which gave them loss, delay, duplication and one-way cuts without new code.

**Outcomes alone catch too little.** A second writer needs a wrong `Revoke`, a thaw and a start in the right order. So one checker
compares the log with the watchdog: from a marked `Revoke` on, the watchdog must enforce that generation. It reports most mutants of
the slot rules, and does so within a few seeds.

**A lost `alive` was first rolled back after 0 to 3 s.** The leader's probe then nearly always read the win first and gave up, and in 800
seeds no storage fence had to reject a live writer. With most rollbacks immediate and longer partitions, 5 of 1,200 seeds reach that.
Directed tests cover it deterministically.

| Runs | Result |
|---|---|
| About 20,000 seeds with a failover delay, mostly of 3 to 9 hosts | No failure; 38% reach a marked `Revoke` |
| 1,000 sequences of four tolerated faults, 5 s apart, and then a power loss | No restart, no needless pause, each start within 12.5 s |
| 25 mutants | Random seeds catch 9 quickly, and directed tests the other 16 |
| 1,000 seeds of the usual mix | 180 CPU-seconds, against 150 without the short lease |

The runs after the main one get a failover delay only up to 9 hosts: one datastore run of 70 hosts with a 45 s lease took 144 s.

## Not covered

- An outdated host runs the current code at feature version 2, so no simulated voter omits its grant times as 0.6.0 does.
- Computation takes no time, and the slot writers' processes, the storage filter's exception for them, and real storage are modelled.
- With a 6 s device, a round trip of 3 s leaves no keepalive, so 1.5 s of delay on both networks paused the VMs. That is
  [fixed](short-lease-gaps.md); the other tolerances are tested with the default device only.
