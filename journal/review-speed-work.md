# Safety review of the speed and memory work in 0.4.0

A model that wrote none of the changes read the product's diff since 0.3.0. It looked for violations
of P1 to P5, diverging replicas, crashes, fences of healthy hosts and broken upgrades.

## Findings

**Discarding expired lease datagrams fenced healthy hosts.** A datagram's age comes from the shared
renewal schedule, which restarts at zero if all connected daemons restart together. A host that was
cut off meanwhile keeps the old schedule. Its return advances every other host's schedule by more
than a lease, so every datagram in transit seemed expired. With 12 hosts, aggregated rounds, an 8 s
lease and the tolerated delay of 1.5 s, 4 healthy hosts lost their lease or were revoked. A host now
discards nothing for one lease after such a step. The test is
`SilenceTest.ScheduleOfAReturningHostDoesNotExpireTheDatagramsInTransit`.

**The simulator compared logs, but not states.** A state now comes from a batch, from a follower's
prepared copy or from the leader's own copy, so equal logs no longer imply equal states. Hashing the
snapshot after every step raised the CPU time of 1,000 seeds from 51 s to 84 s; at every eighth
revision it takes 54 s. The check detects a deliberately wrong wall time in the leader's copy. It
found no real divergence.

**No upgrade test sent a large snapshot.** One now empties the disk of a follower of each version
under a leader of each version, under request load. The snapshot is too large for the new leader to
retain, so that leader encodes it on demand.

The change that waited for the I/O drain time only once was reverted by its authors during the
review, because a 0.3.0 leader could skip the wait. A second attempt must also cover a stop with the
cause `kLeaseLost`, whose restart does not read `io_drain_end_ms`.

## Runs

| Run | Result |
|---|---|
| `test_rolling_upgrade.py` with the programs of 0.3.0 | 6 of 6 passed |
| Unit tests of node, raft, cluster, storage, lease, transport and the VM agent, and 300 simulator seeds, under the address and undefined-behaviour sanitizers | No report |
| `scenarios/sanitizer-faults.toml` under the thread sanitizer | No report |
| 6,000 seeds in which the leader adopts its copy after 3 changed records, and frees every snapshot after 1 s | All passed |
| 3,000 seeds with that adoption limit, comparing states after every step | All passed |
| 2,000 random lease faults (blackout, delay, loss, crashed minority) on 5 to 40 hosts at an 8 s lease, on each version | No healthy host lost its lease |
| 2,000 more, at and beyond the tolerated limits | Healthy hosts were disturbed in 202 runs of 0.3.0 and 217 of 0.4.0. The smallest uniform delay that did so fell from 1,651 ms to 1,634 ms. |

## Wrong guesses

- `ApplyVms` copies its result for a rollback, and that result now holds the events of the whole
  batch. The cost is quadratic but small: 20,000 single additions took 253 ms in one batch, and
  216 ms one at a time.
- A daemon that restarts during the longest tolerated blackout has its first renewal discarded as
  expired. It kept its lease in all 160 runs.
- The block service's new default instance id could have made it refuse an owner that 0.3.0 stored.
  The epoch file never holds the default.
