# The short lease with failed OSDs, and with other watchdog devices

All runs shared a machine whose load average was 45 to 133 on 32 cores.

## A rack that also holds OSDs

The leader probed all slots of a pool with one request, which waited for the slowest object. So one inactive placement group kept the whole rack on the long lease.

| Option | Verdict |
|---|---|
| The helper answers after a timeout with the slots that have completed | Rejected: a slot that is only slower than the others would never succeed. |
| Split a batch after it has failed | Rejected: the first failure already restarts every slot's 5 s, and the block service would get one request for each host and shard in a stall. |
| **One probe for each slot on Ceph, in at most 127 groups** | Chosen. It needs no new message. Marks stay batched, since their slots have just answered. |

Twelve lab hosts with QEMU guests, without the storage filter, and four OSDs on loopback. Four hosts lose power, and one OSD gets SIGSTOP. One run each; seconds to the start:

| Pool | Before | After |
|---|---|---|
| One replica, so the OSD's placement groups stay inactive | All four hosts: 45.3 | The three whose slots are elsewhere: 11.7. The fourth: 45.2 |
| Three replicas; Ceph's stall ends after 26.6 s | Not run | One host: 11.6. The others: 31.7, which is the stall's end + 5.1; they ran 1.2 s later |

A VM that starts during the stall waits for its own objects: the first one ran 1.4 s after the stall's end. The pool's claim is one object too, so its placement group decides whether the hosts consider the whole pool available; the first pool had it on a working OSD.

## IPMI under delay

With a 6 s device, the last keepalive is due at a lease age of 2 s, so a grant with a round trip of 3 s extends nothing. The slot write began at 2.75 s and ended at 5.75 s, after the freeze at 5.5 s. The simulator and `short_timeline.pml` both showed the pause.

Making such grants usable needs a lease of 15.5 s, and misses the target by 1 s. The write now begins at the last keepalive instead, which costs nothing, and leaves it 3.5 s. In the lab at 80 hosts, 15 s of that delay paused no VM.
That margin admits one round trip, as on the block service and on Ceph; a delay between Ceph's own replicas was not tried. A write on NFS takes five, so hosts with slots on NFS or SCSI do get the longer lease, 15.75 s. Their target is 1 s higher too.

## Devices

The lab's watchdog can now take a device's stop budget and countdown. The leader's rack of 80 hosts loses power, or the leader of three testbed hosts on Ceph:

| Setting | Target | Lab: starts issued | Lab: last first write | Testbed: start issued |
|---|---|---|---|---|
| IPMI at 6 s | 16 s | 14.6, 14.7, 14.8 s | 15.0, 15.1, 15.0 s | 15.2 s |
| iTCO at 3 s | 16 s | | | 15.0 s |
| `failover_delay_ms=4500`, 1 s device | 7 s | 6.6, 6.3, 6.5 s | **7.1**, 6.5, 6.9 s | **10.8**, 6.7 s |

The slow testbed run was revoked 9 s after the fault. That fits a first probe of over 2 s, which includes the start of a Ceph client under emulation and costs the 5 s of grace; no log confirms it.

## A host that has won

A cut-off host cannot commit its `Disable`, so the state said "12 s" until its revocation. A flag in the lease datagrams would have told the other voters. The leader already reads the win in its probe, and a `Disable` is safe whoever proposes it, so the leader appends it: the report is true about 3.5 s after the fault.

## The campaign's paused watchdogs

`default-lease-offsets-pause-watchdog` stops six watchdogs for 36 to 47 s under requests. Their daemons kept renewing, the stops of relocated VMs became overdue after 20 s, and two hosts were revoked because those outnumbered their healthy VMs. That is the documented rule, and a device would have reset them after 3 s.
The strict checker had assumed that any pause below 38 s is tolerated. It now accepts a revocation during a watchdog's pause, if one of that host's stops has waited for 20 s.
