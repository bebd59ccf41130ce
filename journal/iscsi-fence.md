# The fast fence and the slots on iSCSI

## Problem

A dead host's VMs on a SCSI datastore started after 50 s. The datastore had no slot, so its guests kept their hosts on the long lease, and the drain time followed each preemption, because LIO still executes the writes that it has accepted.

## Slots

COMPARE AND WRITE crashed LIO earlier, so each side writes its own block and reads the other's (`spec/sectors.pml`). A block must never serve two generations.

| Who chooses the blocks | Result |
|---|---|
| `Enable` allocates two for each generation | This was the plan. Not built: the watchdog begins a generation, and may have to win it, before its `Enable` is committed. |
| A fixed region for each host, used as a ring | Two winners in the model (`blocks_reused`). |
| **The log assigns an extent for each 15 generations, three generations early** | Built, through the host's health report. Neither the watchdog nor the marker changed. One generation in 15 ends early, because its writer gets new arguments. |

The counter belongs to the volume's location, not to the datastore, so it survives a removal, and datastores can share one unit of slots and one writer. Nothing is reclaimed: a preemption ends a host's delayed writes, but not those of a leader.

- A side reads before it writes, and gives up if the other was first. Without that, a late mark would defeat a win that is merely repeated.
- A probe never reports its own side. It reads the two blocks at different times, and could otherwise show both sides a victory (`probe_reports_own_side`).
- Each block has one valid content, so the read before a write also recognizes other data. The label names the cluster and the location, which excludes a copy.
- The leader uses the kernel's paths. It needs no exemption from the filter, and sessions of its own would cost each host two more registrations in each portal group.
- A login replaces the previous session with its ISID, so sessions cannot be multiplied as on NFS. The writer repeats only the TCP connection, four times a second, and has two ISIDs.

## The fence

The helper compares the committed sessions with READ FULL STATUS, preempts, reads back, and logs in as each session.

| Outcome | Result |
|---|---|
| Equal, and each login completes | No drain time. |
| A difference, a refused login, or no path to that portal group | Confirmed, with the drain time. |
| A login is unanswered for 6 s | Unconfirmed, and repeated. The target is evidently still busy, so the drain time would be a guess. This also holds without a comparison. |

Only the first fencer finds the registrations. Its helper remembers the comparison for its retries, and the second backup fencer waits 2 s.

The slot writer's sessions are committed, registered, compared and preempted, but not reinstated. They write no guest's disk, and a held slot write would delay the start.

## What LIO's source showed (Linux 6.1.197)

- **It admits any session of an initiator that has one registration.** So committing an ISID before its registration is not enough: a new path writes at once, and READ FULL STATUS omits it. The kernel numbers its sessions consecutively, so a host also commits the next two. A third new session, or one after a failed login, is missed; that is a known issue.
- For the initiator that holds the reservation, it compares the first four bytes of the ISID, and rejects the writes of any other. libiscsi's random ISIDs would work on every host but one. Ours share open-iscsi's prefix.
- Removing one registration clears the flag of the whole initiator. So no slot session is ever unregistered.
- READ FULL STATUS can write 32 bytes past the allocation length. We request 512 bytes less than 64 KiB.

## Measurements

Three emulated hosts with two paths each, default settings and no AppArmor, at a load average of 60 to 150 on 32 cores. Each figure is one run, in seconds from the fault. The old figure, 50.0 to 50.1 s, is that of docs/performance.md; the versions did not alternate.

| Fault | Start issued |
|---|---|
| Power loss: slots on the datastore's unit, with mutual CHAP; on another unit; shared by three datastores, with AppArmor | 11.7; 11.9; 11.9 |
| Self-fencing disabled, and only the cluster links cut; the old guest's last write was at 11.0 | 12.0 |
| Every network cut: one guest; four busy ones. The host returned, and joined without a reset. | 11.8; 12.7 |
| The same with a session that nobody committed; without the host's CHAP secret | 21.0; 21.5 |
| Power loss, while the target holds a write until 28.2 s | 28.5 |

So the slot alone gains 29 s, and the reinstatement another 9 s.

Twelve busy guests survived total silence of one host for 6, 9 and 10 s, that of all for 90 s, and the loss of only the storage for 90 to 100 s. In the runs of 6, 9 and 90 s none drained, the filter blocked each, and no host was reset. They wrote again 2.5 to 3.6 s after the short stalls, and 4.4 to 10.9 s after the long one.
A host is on the short lease again only once its kernel's sessions have reconnected: 3 to 4 s after a short stall in four runs, and 6 to 10 s after the long one. A fifth took **9 s**, which misses the tolerance of 5 s: 4 s until the datastore answered, and 5 s in which the writer was started again. That is [fixed](short-lease-tolerances.md). Without the cluster network for 30 s, each host won its slot, and no guest paused.

Without qfence, with one write held in the target (`iscsi-late-writes`):

| After the preemption | Result | Guard |
|---|---|---|
| Nothing | **The write lands later** | `iscsi-held-write` |
| A login with a wrong ISID | **It returns, and the write lands later** | `iscsi-unknown-session` |
| Logins with the listed ISIDs | They wait | |
| The same, with the write on an unregistered path | **They return, and the write lands later** | `iscsi-new-path` |

`qfence-simulate --only fast-fences` passed 2,000 seeds. It catches each of its eleven mutants within 50 seeds, except a comparison after the preemption, which took 421.

## The reset of a revoked NFS host

A host that is revoked with unsent NFS writes is still reset.

| Option | Why it was not built |
|---|---|
| Open the filter once the fence is confirmed | The server would be the only barrier, and it accepts a killed `pwrite` and a write without a lock (`nfs-late-writers`). |
| Fail the client's requests with a forced unmount | Rejected earlier, because the unlocks fail too (`verified-freeze.md`). The fence now frees those locks, so this is the one to try. The watchdog would have to learn that the fence is confirmed, and someone must show that no dirty page is sent again. |
| `/sys/fs/nfs/DEVICE/shutdown` | The testbed's Linux 6.1 lacks it, and the mount is unusable afterwards. |

## What is open

- **`fence-without-answer` missed P3 once**, at a load average of about 90. Its start was issued 9 s after the storage returned; the first emulated launch timed out, and the second took 79 s. Without a fault, a launch there took 44 s, and 21 s through `virsh`. A [later run](short-lease-tolerances.md) passed, and measured the probes' cost.
- No array, IPv6 portal, bound interface or 4 KiB logical block was run, and no rack: LIO serializes the logins of a portal group.
- On LIO, the testbed cannot show that the writer's registration is needed.

## Wrong guesses

- Mutual CHAP failed against LIO, and worked for the kernel. LIO pads a login response with bytes of the previous one, and libiscsi 1.19 parses them. Dropping the target's authentication would have hidden that; the response is now passed on with zeros.
- The first writer set FUA, and fell back to a flush of the range. LIO refused the bit, logged each attempt, and reported a residual for the flush, so no host got the short lease. The writer now follows what the kernel has read about the unit's cache.
- The first simulator run never caught a comparison after the preemption. That needs a lost reply and an unknown session together.
