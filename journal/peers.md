# What we take from other HA managers

## Problem

No self-fencing manager that we found combines 80 hosts with a restart inside two minutes on its
defaults. Before writing code we compared nine of them. Read first-hand: the README of
proxmox/pve-ha-manager, `doc/content/toolstack/features/HA/index.md` of xapi-project/xen-api (first
half), `src/sbd.sysconfig.in` of ClusterLabs/sbd and `doc/io-timeouts.md` of oVirt/vdsm. The other
rows come from the project's survey of vendor documentation. We ran none of these systems, so their
figures are documented defaults, not measurements.

## Decisions

| System | Taken | Rejected, and why |
|---|---|---|
| Proxmox VE | An expired lease is the proof of a fence, so no power switch is needed. One small process owns the watchdog device. The production logic runs under a simulator. Its verbs (`relocate`, `migrate`, `disarm`). | Keeping a lock needs Corosync's cluster-wide membership, which takes about 118 s to re-form at 80 hosts with the old token coefficient, against a 60 s watchdog. Its 10 s polling loops. Recovery in id order onto hosts that may be full. |
| Pacemaker with SBD | Locked memory and real-time priority for the watchdog; numeric priorities; a what-if tool. | A host that reboots faster than its fence completes needs a configured start delay. Incarnations make that race impossible instead. One token timeout as the whole blackout tolerance. |
| vSphere HA | Storage as a second barrier; a queue for what does not fit; admission control; a bound on concurrent starts. | Storage locks as the only barrier: on a plain SAN nothing would stop the old writer. |
| XenServer | Level-triggered recovery. A standing answer to "does the next failure fit?". Nothing moves when every host loses storage. A watchdog on the management daemon itself. | Survival by the largest fully connected set, which fences hosts in a partial partition although each reaches a majority. Disabling HA to change the member list. |
| oVirt with sanlock | Stop the writers, verify it, and reset only if that fails. The tolerated outage must be stated for the worst renewal phase. | Leases on the storage: a 76 s storage outage kills VMs that had nowhere better to go. |
| Hyper-V | Quarantine for a host that keeps dropping out. | A 240 s grace period, twice our whole budget. |
| Nutanix AHV | Storage that refuses a lost host's I/O. | Health judged by the leader alone: one bad link to the leader would cost a host its VMs. |
| Masakari, KubeVirt with medik8s | A brake when most hosts look sick at once. | Fixed sleeps of 180 s and more in place of a proof. |

The common cause of false fences in this table is that staying alive depends on an agreement of the
whole cluster, on one leader or on the storage. In qfence a renewal depends only on datagram round
trips to any majority.
