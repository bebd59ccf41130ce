# The fence and the slots on NFSv4

## Problem

A dead host's VMs on NFSv4 started after 90.4 to 91.8 s, when the server's lease freed their image locks. One such guest also kept its host on the long lease, because NFS had no slots.

A server frees a client's locks when that client announces its restart: EXCHANGE_ID with its owner and a new verifier, and then CREATE_SESSION. Another host can send both. The danger is a late duplicate, which frees the locks of a host that has joined again.

## Keeping a late fence off a rejoined host

| Option | Result |
|---|---|
| A new identifier for each boot, and a fenced one never joins again | This was the plan. Not built. A host that was only partitioned would need a reboot, since the identifier is fixed while any mount of that server exists. A rebooted host would no longer free its own old locks, so a server that refuses the fence would be slower than before. It also changes the identity of every NFS mount of the host. |
| A file on the datastore that the fencer reads between its two calls | Not built. It orders one datastore, but all mounts of a server share one client. |
| **Two steps with a log entry between them** | Built. EXCHANGE_ID alone changes nothing, and returns a client id that works once. The log accepts that id only before the host's next `Join`. The host launches no guest that could use NFS until the id is confirmed or destroyed. It costs one more commit, and needs neither packaging nor a reboot after the upgrade. |

`spec/nfs_fence.pml` breaks each of the seven rules in turn. On the testbed, `nfs-late-fence` replays the captured calls after the host has rejoined and taken its VM back: the server answers `STALE_CLIENTID`. The same calls with the newly returned id, which is the fence of one step, cost that guest its lock.

A server keeps only the newest unconfirmed record of an owner. So datastores with the same client share one fence, and backup fencers begin 0.5 s apart.

The image lock stays the barrier, and the drain time never depends on the fence. Only the early release does: a VM waits for the confirmation, as on Ceph.

## Slots

The writer has an NFSv4.1 session of its own, through libtirpc. Debian 12's libnfs 4.0 has no EXCHANGE_ID. Minor version 0 would need no session, but servers can switch it off.

- Each operation ends with a SETATTR of the directory, a READDIR and a READLINK of the highest generation. The SETATTR makes an earlier copy's link durable, and is the leader's probe.
- The host's probe also creates and removes a link. With the SETATTR alone, hosts kept the short lease on an export without a free inode, could not win, and paused their guests when only the cluster network failed (`nfs-full-export`).
- Links of the current incarnation are never removed. Removing those below the highest looked safe, but a host can begin a generation before the `Disable` of the won one is committed.
- A client cannot see an `async` export. A lost `alive` is the case that the storage fence covers.

## Measurements

Three emulated hosts and Linux 6.1's server with its 90 s lease, on a machine with a load average of 60 to 130 on 32 cores. An emulated launch then took 25 to 75 s, so only the start's issue is comparable. The old figures are those of docs/performance.md; the two versions did not alternate.

| Fault | Start issued | Before |
|---|---|---|
| Power loss, three runs | 11.7 to 12.1 s | 90.4 to 91.8 s |
| Every network cut; the host returns with unsent writes | 11.8 s; it wrote nothing, and was reset | |
| Power loss; the network delivers its last writes after the recovery | 11.9 s; none was accepted | |
| Cluster links only, so the host wins its slot: the fence alone | 45.2 s, 45.4 s | |
| Total silence of one host for 6 s and 9 s, and of all for 9 s | No restart; writes 0.3 to 1.3 s after the heal | |
| Cluster links of one host, and of all, for 30 s | Each won its slot; no pause | |

Two further runs of the partition failed P3 at a load average of 140: their starts were issued as usual, but libvirt took about 170 s to launch the guest. The late fence and the held writes were then run without AppArmor.

Each first start got its lock. The fence was confirmed within the second of the `Revoke`, except once: 2 s.

With self-fencing disabled, and a write pending when the host was cut off (`nfs-late-writers`, `nfs-recovered-locks`):

| Writer | After the host's return |
|---|---|
| The guest; `qemu-io` with a lock and native AIO, alive or killed | Rejected |
| Killed in `pwrite`; without a lock; with `recover_lost_locks=1` | **Overwrote the successor's data** |

UEFI variables and TPM state are written without native AIO, which we took for the second row. That was [wrong for UEFI variables](fence-coverage.md).

nfs-ganesha 4.3 with its memory backend gave the same statuses for a superseded, a confirmed and a repeated id, and listed 3,000 links. No guest ran on it.

## Fencing a host that stays online

A host that loses one NFS server leaves its killed guests hung, and down. On SCSI the cluster fences such a host on that unit alone. We did not build the same here, because one fault would leave the server as the only barrier, and it accepts a killed `pwrite`.
qfence demands `io='native'`, but QEMU 8.2 and later fall back to `pwrite` when `io_setup` fails, as at `fs.aio-max-nr`, and report that only in their log (`raw_check_linux_aio`).

| Guard | Problem |
|---|---|
| Fence only while the hung process still holds its locks | An idle guest hangs in its unlock, and looks exactly like one with an abandoned `pwrite`. |
| The supervisor finds an AIO ring in QEMU's mappings | The best candidate. The fallback happens at a disk's first request, for each I/O thread, so it is a lasting check and a new report. |
| The filter blocks that server until the host's reset | Keeps both barriers. The filter has no rule for one address, and the host still needs the reset. |

## What is open

- If the server dies between the two steps, the id stays unspent, and the rejoined host launches no file guest until that server answers or the datastore gets `fencing=false`.
- The simulator catches a replacement that is committed after the `Join` within 50 seeds. Random runs of 200 s caught neither an early release without the confirmation nor a launch that ignores the replacement; the runs of `--only fast-fences` catch both within 50 seeds.
- No appliance, `root_squash`, IPv6, pNFS or kernel other than 6.1 was run.

## Wrong guesses

- The first replay ran on the server's loopback address, and got no valid answer. The same calls worked from an address of the export.
- The simulator's NFS guests stayed queued, because a disk that is a file pins its VM to a host that reports no shared directory.
- A run with a reset passed every check. The testbed had dropped the machine's reset as a duplicate of the watchdog's row.
