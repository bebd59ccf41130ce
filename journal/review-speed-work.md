# Model review: the speed work after f79cca3

A model that had not written the code read the changes to the log store, Raft, the node, the lease, the replicated state
and the block service, and ran the experiments below on a shared and heavily loaded machine. It did not review the
packing heuristics.

## Faults

| fault | found by | fix |
|---|---|---|
| A follower at f79cca3 took a rack relay for the leader, because it does not know `bundle_origin`. Its reports were lost, and it was revoked while healthy. | Reading, then real daemons with downgraded followers. Plain upgrades passed: there only large entries in the 1.5 s after a first contact take that path. | A relayed envelope also sets `origin`. |
| Aggregated renewal sent no probes near the end of a lease. If no collector candidate returned from a blackout, the survivors never renewed directly. | The comparison below: hosts were lost in 14 of 14 runs, and in none at f79cca3. | Probes stop only when they cannot conclude in time. One host in one of those runs is still lost. |
| In pause mode, the first renewals after a blackout of more than half the usable lease are only heartbeats. A blackout of 60% of the limit, followed by a round trip of 40%, froze nearly all hosts, and none at f79cca3. | The same comparison. | None. It is the cost of fencing a send-only host sooner, and the manual states it. |
| A daemon that started after a crash, wrote nothing and exited cleanly left `raft.log`, so f79cca3 kept refusing the directory. | Writing down the downgrade procedure. | The exit is a checkpoint then too. |

## Experiments

| question | method | result |
|---|---|---|
| Does the lease tolerate less than before? | 19 combinations of loss, delay, partial partitions, crashes and blackouts, for 104 engines in virtual time, compiled against both versions; both modes, 8 s and 45 s leases. | The two lease faults above. |
| Can a reader that releases its copy of the state free a record that `apply` still reads? | `CopyOnWrite` changed to duplicate and free each node at its first modification in each entry, under AddressSanitizer. | No report in the cluster, placement and node tests, or in 300 simulator seeds. |
| Are there data races? | `./run sanitize thread`, and an instrumented lab with admission control, 100 requests a second and 24 polling readers. Both ran at 01824f2, and the lab again at 557dc9e. | No report. |
| Can `Fenced` commit early? | `delayed_fence_test.cc`: a leader restart, a handover, a new voter or a recovery barrier between the append and the commit. The simulator requires only 405 ms of the margin, which hides a small cluster's delay of 80 ms. | The margin holds. All four tests fail without the delay. |
| Does a rolling upgrade work? | `test_rolling_upgrade.py`: 32 hosts under load, both renewal modes, a host failure under a leader of each version. Once with 224 hosts, 92 of them old, under a new leader. | Only crashed hosts were fenced. |
| Do old files open whole? | State directories after a power loss, an epoch file and a backup, all written by f79cca3. | Yes. |

With 208 hosts, half of them upgraded, old hosts won 28 elections in a row, because their election timeout is shorter.
That run timed out without a new leader, so the 224-host run paused the old daemons for the election.

## Read without a finding

- **`raft.log`**, against `ext4_sync_file` and `POSIX_FADV_DONTNEED` in the source of older Linux releases, and a
  description of SQLite's powersafe overwrite. `fdatasync` covers a grown file, and nothing uses `fallocate`. A retry is
  a checkpoint from memory. A record shares a sector with its predecessor, which assumes powersafe overwrite.
- **Asynchronous reads**, against the ordering, simple reply and termination sections of NBD's `proto.md`. A connection
  has one request in progress, so replies keep their order and `NBD_CMD_DISC` follows all earlier requests.
- **Postponed writes.** A voter acknowledges, votes and reports a revocation only from durable state.
- **The packing bound** is still an upper bound. Every set of VMs uses a multiple of the greatest common divisor of
  their memory sizes, so rounding a host's memory down to it excludes no integer solution.

## Left as it is

These come from reading, and were not reproduced.

- A leader at f79cca3 ignores commit delays, and a leader's clock can jump ahead by one delay if it knows of a commit
  that its predecessor did not. Either shortens the margin only if an election completes within one delay of the append,
  at most about 0.5 s. The election timeout is at least 1 s, and a handover waits for delayed entries.
- An admission check passes a request that would be refused anyway. If an unchecked request removes the cause of that
  refusal during the check, such as a VM with the same disk, the first one is applied without a verdict on its headroom.
- With more than 96 old followers, a new leader sends large entries to relays that may discard them, for up to 5 s after
  its election.

## Changed tests

| change | verdict |
|---|---|
| Simulator and independent checker: a fence must follow the margin, not only the deadline | Stricter. |
| Lease tolerance: shorter fence times and lower datagram limits | Stricter. |
| Migration faults with QEMU, and packing cells | More cases. |
| `MinorityThatKeepsGrantingDoesNotDelayTheFence` uses host 4 instead of host 3 | As strict: it now asserts that its minority has no collector. |
| Two pinned simulator seeds replaced by directed tests | As strict. New random options had already changed what those seeds run. |
| The simulator turns admission control off before its last inventory | As strict: it was never on before. |
| `ValueIsZeroWithoutDemand` became `DefaultValueIsZero` | Weaker, but the constructor that it tested no longer exists. |
| The lab no longer waits until its first host hears every peer | Stricter. |
| The independent checker times a request from its first byte, not from its wait for a connection | Stricter for order and for acknowledgements in a minority. The limit on a refusal no longer includes the TLS handshake. |

## A second model's review: the changes after b608126

This model wrote none of them. Its review of the stand-in timer is in [external specifications](review-specifications.md).

| fault | found by | fix |
|---|---|---|
| A reset lost the lease rows that waited for the log thread. Real-time priority helped only root, and not against a slow disk. | One watchdog's writer threads were stopped with `ptrace` in a lab of five hosts. With 0.2.0's programs it logged 5 rows, and the checker reported P2. | The main thread copies each late row to a `memfd` of the lab, which restores it. The same run then had 27 rows, as many as another host. |
| A guest without epochs that was killed during its start got no drain time, although it runs before libvirt confirms the resumption. | Another model's reading; the stop cause was then reproduced in a test. | A failure after QEMU is attached counts as a crash, and a launch timeout drains too. |

Three other fixes for the lease rows were rejected on paper. A direct write, or a store to a mapped file, can block on a hung
disk. A deadline that waits for its row would fence a healthy host. Labs on separate machines have no `memfd`, and can still
lose rows; so can the event log everywhere.

### A VM that dies under a frozen watchdog

The watchdog's copy keeps the storage connection open. In one run with an 8 s lease, two watchdogs were paused at 1 s, and
their VMs were killed at 2 s.

| case | `close` | deadline | next `open` |
|---|---|---|---|
| The watchdog is reset | 7.95 s | 8.87 s | 10.88 s |
| It resumes at 4 s | 4.007 s | | 4.014 s |

`close` needs the killed processes to run their exit, so on a starved machine it can follow the deadline, as it could before.
In the second case the storage was also cut from 1 s to 3 s, and the dead VM's pending write was applied at 3.01 s. That is
within the lease and before `close`, but a cut should discard it. It is documented, not fixed.

### Read without a finding

- **Commit notifications and batched rounds** change when a request is sent. A follower still commits only what it has
  matched, and acknowledges only what is durable.
- **Prepared entries** are used only if term and index equal the committed entry's, and a snapshot discards them.
- **Leases.** The delay estimate affects only silence. A reserve collector, an omitted answer and a discarded datagram cannot
  give a holder a grant that the voter did not record.
- **Copy-on-write.** The root is copied before a branch's count is read, and the branch before a record's. No sanitizer was run.

### Left as it is

- Any exit of QEMU during a requested shutdown counts as clean, also a crash, and gets only the fence margin.
- A guest that stops on a host without storage waits the drain time twice.

### Changed tests

| change | verdict |
|---|---|
| `FollowerCanEndItsWriteDelay` waits until every voter knows the commit | As strict. A batched follower gets the entry later; the test still requires that some have not stored it. |
| The failover test of a guest without epochs requires 60.5 s instead of 0.5 s | Stricter. |
| `sabotage` also clears `O_ASYNC` | As strict: its tests still require the P2 violation, and P1 without epochs. |
| Two lease tests lost "Directly" from their names | The same assertions. |
| The lab's checker merges daemon outages, and tests for a failing host once | Equivalent. |
| Event lists, audit records and collector candidates | Only the interfaces changed. |

## Safety review of the speed and memory work in 0.4.0

A model that wrote none of the changes read the product's diff since 0.3.0. It looked for violations
of P1 to P5, diverging replicas, crashes, fences of healthy hosts and broken upgrades.

### Findings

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

### Runs

| Run | Result |
|---|---|
| `test_rolling_upgrade.py` with the programs of 0.3.0 | 6 of 6 passed |
| Unit tests of node, raft, cluster, storage, lease, transport and the VM agent, and 300 simulator seeds, under the address and undefined-behaviour sanitizers | No report |
| `scenarios/sanitizer-faults.toml` under the thread sanitizer | No report |
| 6,000 seeds in which the leader adopts its copy after 3 changed records, and frees every snapshot after 1 s | All passed |
| 3,000 seeds with that adoption limit, comparing states after every step | All passed |
| 2,000 random lease faults (blackout, delay, loss, crashed minority) on 5 to 40 hosts at an 8 s lease, on each version | No healthy host lost its lease |
| 2,000 more, at and beyond the tolerated limits | Healthy hosts were disturbed in 202 runs of 0.3.0 and 217 of 0.4.0. The smallest uniform delay that did so fell from 1,651 ms to 1,634 ms. |

### Wrong guesses

- `ApplyVms` copies its result for a rollback, and that result now holds the events of the whole
  batch. The cost is quadratic but small: 20,000 single additions took 253 ms in one batch, and
  216 ms one at a time.
- A daemon that restarts during the longest tolerated blackout has its first renewal discarded as
  expired. It kept its lease in all 160 runs.
- The block service's new default instance id could have made it refuse an owner that 0.3.0 stored.
  The epoch file never holds the default.

## State that a daemon restart forgets

A daemon applies committed entries before its own disk has them, and a restart of the daemon alone
skips recovery. The simulator found one bug of that class, a forgotten longer lease. A model that
had not written the fix reviewed it and searched for others.

| Acted on before it is durable | Result of reading the code |
|---|---|
| A longer lease | The fix holds: every grant of that length precedes the revocation, so a voter that reports has applied the length again. |
| The term in which a `Revoke` committed | **A P2 bug**, described below. |
| A shorter lease, a voter set | A committed configuration is durable on a majority, which keeps naming it. A voter or holder that forgets it equals one that lags. |
| Disarm, arm, pause mode, joins, watchdog policy, launches, stops | The agent acts only after a linearizable read of its own run. The watchdog keeps the rest. |
| Votes, leadership | A vote waits for the fsync, and is not repeated for a restarted candidate. |
| Keys | The member list has its own revision, and an older state does not replace it. |

**The bug** is Figure 8 of the Raft paper. A voter stores `Revoke` in term 2, learns in term 4 that
it is committed, and reports its last grant while its disk is stalled. It restarts in term 2, the
isolated leader of term 3 overwrites the entry, and the voter grants again. A directed test fenced
the host 32.6 s before its deadline. Since `bb3f110` a report also waits until the term is durable.
Waiting for a durable commit index would work too, but costs a further write for each revocation.

**A new fault** stalls disks, submits a change, and then restarts those daemons as another host fails.

| Run | Result |
|---|---|
| The lease bug restored, 3 hosts, without the fault | 0 of 14,000 seeds failed |
| The same, with the fault | 6 of 20,000 failed, the first at seed 146 |
| The fault in every seed, as over a third of all faults, before `bb3f110` | 0 of 60,000 failed, so random seeds did not find the second bug |
| The same after `bb3f110`, 3 to 5 hosts | 0 of 14,000 failed |

**The two corrections of the simulator** in `e0a7e10` were checked against each host's indexes at `028f92d`.

- Seed 70884302 was a checker error. The leader had appended a removal at index 64, and two of the
  three remaining voters had stored index 63. It compacted at once, so a follower with four voters
  reported the commit.
- Seed 70803728 exceeded the documented tolerance. Hosts 1 and 3 committed index 53 under an
  uncommitted removal of host 4. Host 1 then got an old disk, and hosts 1, 2 and 4 cold-started while
  host 3 was cut off. Four voters with a change in progress tolerate no stale disk.

Neither is a product bug. With both corrections, random seeds still catch all 29 deliberate bugs
assigned to them.
