# Placement after a restart of the whole cluster

**Problem.** After a blackout, hosts are fenced and join up to a second apart, and each plan saw only those that were back. Once, 3 of 12 hosts took all
180 VMs. A restore placed its VMs before the wait for the old leases, on whichever hosts had started.

The planner must tell this from the loss of a rack, which must not wait, and it keeps no history.

| signal | outcome |
|---|---|
| Many hosts joined recently | Rejected: it also holds for a new cluster whose first host fails. |
| A fenced host is still heard | Rejected: it misses hosts that are still booting after a power loss. |
| **Fewer than half of the hosts have been online since before the host's revocation** | Chosen. A majority outlives any lesser failure by definition, and the revisions are already in the state. |

Holding every VM until all hosts are back would delay all of them by the whole bound if one host stays dead. So a VM starts as soon as its own last host is
usable, unless a higher priority still lacks its host. The bound is the lease, at most 20 s.

Our first version counted a host as back once it had joined. On Ceph, all VMs then went to the first host that reported its datastore. A host now counts once it is eligible for the VM.

With a throttle for each host, a host with few high priorities started low ones early. Lower priorities now wait on every host, but only for a host that is making
progress, and for half of the throttle's duration. One lab run of the blackout left 15 VMs on each of the 12 hosts, with no low priority issued in an earlier entry than a high one.
