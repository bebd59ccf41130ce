# Slots on the block service and on Ceph, and the fence before an early start

## Problem

The short lease needs a compare-and-write record for each host on its storage. A host's win must be confirmed within about 2 s, also just after a stall.
Ceph's storage fence, which used to hide inside the 45 s lease, now begins at 11.0 s, and the starts are due at 12.1 s.

Unless stated, figures are from one 32-core machine that other jobs loaded to between 25 and 145. They show mechanisms, and resolve no difference under about 0.2 s.

## One record for each host

| option | result |
|---|---|
| A slot named by cluster, host and incarnation, and deleted later | A delayed `create` can bring a deleted, marked slot back as an open one. It also needs a collector. |
| **One record for each cluster and host, which holds the incarnation** | `create` replaces only a lower incarnation, so no slot returns and none accumulates. A removed host leaves one record. |

On the block service the name also has the shard's index. Otherwise a leader that lists one shard twice would take one mark for two.

Ceph's OSD evaluates `given OPERATOR stored` (`PrimaryLogPG::do_xattr_cmp_str`), and the C API compares strings. So the attribute is the incarnation and the generation in 20 digits each, and
two comparisons bound it from both sides. A test covers 9 against 10, and 2^64 - 1.

## One writer for all shards

The first plan had a process for each shard. A lab of 1,000 hosts has 41 shards, which makes 41,000 processes. One `qfence-slots` serves all of them, without threads or protobuf.
With 8 shards it has 0.7 MiB of private memory, and starts and creates its slots in 24 ms (median of 80). A win took 2 ms (worst 14), and 80 at once 31 ms.
A shard commits wins and marks at once, and probes five times a second, for any number of hosts.

## Replacing stalled connections

A timeout that replaces the connection fails for good once the round trip exceeds it. `TCP_INFO` cannot show a reply that the server is retransmitting. So a request without an answer is repeated on
further connections, while the oldest stays. After stalls of 1.1, 3.3, 7.6 and 9.1 s, in which no earlier connection ever delivered again, a win was confirmed 0.10, 0.08, 0.07 and 0.18 s after the end.

On Ceph a further connection is a new client, which hunts for a monitor every second. It is opened after 0.75 s for a win, and 2 s for a probe, because a dead OSD makes every host do that.
The time from a stall's end to a win on Ceph was not measured; it should be at most 1 s and a handshake.

## The fence

A monitor proposes 50 ms after the first command if it has been idle for a second, and otherwise a second after its last commit. It needs longer than 50 ms to read 800 commands. So a rack
usually takes two proposals, a second apart, and **no client can save that interval**. The guess that 128 commands at a time cost a rack several seconds was wrong: each host's request already had its own 128.

Three monitors and three OSDs on loopback, synthetic addresses, the helper on one core. Seconds until the last of 20 fences of 40 clients was read back, in alternating runs:

| version | first series | second series |
|---|---|---|
| 0.6.0 | 0.78 to 1.46, median 1.26 | 1.27 to 1.49, median 1.40 |
| Gather the requests, start all threads, then send | 0.71 to 1.79, median 1.35 | 1.17 to 1.54, median 1.38 |
| Send at once, and share the listing | 1.19 to 1.87, median 1.29 | 0.91 to 1.27, median 1.10 |
| **The same, with 64 threads for all locks** | | 1.13 to 1.82, median 1.27 |
| That with `paxos_propose_interval=0.1` | | 0.40 to 0.59, median 0.53 |

- **For a rack, the versions do not differ measurably.** Only Ceph's own setting gains, 0.7 s.
- Gathering was landed first, and was a mistake: it delays the first command, which starts the timer. On 85 two-core machines that fence took 1.96 s. The helper used 0.26 CPU-seconds at its
  beginning, and 0.39 around its end. The final version has not run there.
- The pool for the locks lowers the helper's CPU time for a rack from 320 to 220 ms.
- One host with 400 clients: 3.6 to 4.3 s before, and 0.8 to 1.3 s without the limit of 128 (four runs each, with gathering).
- The helper's monitor stops with the rack, and the fence begins 11 s later: confirmed 31.5 and 31.7 s after the fault before, and 15.5 and 14.7 s with pings every 2 s and a timeout of 4 s.
- A failed fence or inspection is repeated after 0.1 s, with a back-off, instead of after 2 s or 10 s.

Not built: address ranges, which need an unfence; and a dummy entry that sets the phase of the monitors' timer. Any commit in the 0.6 s before the revocation would put all commands into one proposal.
A dummy entry arranges that unless another commit came 0.55 to 1 s before it, so in about 78% of the cases instead of 30%, if a manager commits every 2 s. That gains 0.2 s on average, for an OSD map epoch at each suspicion.

## On the testbed

Ceph, the i6300esb device, the real filter, and the leader as the failed host. Starts were issued 11.8 s after a power loss (two runs) and after an isolation, 0.7 to 0.8 s after the logged deadline.
With six busy guests on each of three hosts, without AppArmor, it was 13.9 s: the storage fence took 2.4 s, for a cause that was not examined. Emulated launches then took 40 to 65 s.

With one guest on each host and with six, total silence of 6 and 9 s on one host caused no restart, kill or reset, and 30 s without the cluster network caused no pause. Neither did 90 s of silence of all
hosts restart any of the 18. In the busy run no guest drained; the filter blocked all 36, and was sealed 0.09 to 0.78 s after the freeze. They wrote again 0.3 to 2.2 s after the stall.

## For slots on a file system

None is built, since no file server is eligible yet. `SlotSession` is the part to write; the repetition, the writer and the leader's side are shared.

- A `symlink` for each generation has no single record that an incarnation replaces. A delayed `mkdir` could recreate a removed directory, so remove one only after its incarnation is fenced.
- Decide by `readlink`, as Ceph's client reads the attribute after a failed comparison.
- The kernel's mount shares its connection with the guests: the filter cannot pass one without the other, and a writer cannot replace it. The session needs a user-space client with its own identifier.
- A probe must write to the same export, synchronously, without creating the directory.
