# When the loss of storage moves a VM

## Problem

Storage health was one boolean for each host. With two file systems probed, the loss of one restarted all VMs of the host.
VMs moved 9 s after a loss, which is less than a multipath failover with open-iscsi's defaults (15 to 20 s). After an outage
of all hosts, two that were reconnected together reported their storage 14.5 s apart, and the VMs of the slower one were stopped,
one of them 20 s after it was writing again.

## Decision

Detection and the decision to move are separate. A host reports a loss after 5 s, which at once keeps new VMs away. Its VMs move
after `failure_timeout_ms` (30 s), and only to a host that has had the storage for 25 s. The same holds for `storage` and `storage_probe_paths`.

| Option | Result |
|---|---|
| Detect after 30 s | VMs would be started for that long on a host that cannot open their disks. |
| A timeout of 60 s or more | With a hung kill, a revocation (45 s) and the drain time, the recovery exceeds 120 s. |
| Request a shutdown, and revert it if the storage returns | A guest that has seen the power button cannot be told otherwise. |
| **Wait, then kill** | Chosen. The wait is the pending stop, and the storage's return cancels it. A guest without storage cannot shut down anyway. |

A probe that fails for lack of a key or of a mount option says nothing about the guests, which have their own credentials.
That is the state `unusable`: no new VM, and no move.

Each datastore has its own helper process, because a read of a dead NFS server cannot be interrupted. Probes count rounds and not
time, so that a paused daemon reports no loss.

## What the simulator found

Seed 1094: the planner still chose a live migration for a VM whose host had lost one datastore, two VMs at a time. It had checked only the host-wide flag.
