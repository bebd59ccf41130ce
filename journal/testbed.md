# The testbed

## The problem

Up to 0.4.0, every test used stand-in VMs or an unprivileged libvirtd on one machine. The first
deployment on booted hosts found twelve faults within hours, among them lost data after a snapshot
and a package whose library update killed every VM. No test could have seen them: they need systemd,
a kernel of the host's own, and storage with locks.

## Where writes are recorded

| option | result |
|---|---|
| Capture packets at the server's port (the prototype) | Rejected. It sees a write that arrives, not one that is accepted, so a working storage fence looks like a second writer. |
| Poll the files inside the storage server | Rejected without a trial: it runs under emulation, with the guest's clock. |
| Serve the storage server's own disk from an nbdkit plugin | Chosen for NFS and iSCSI. It sees each write at the medium, natively, in any image format. |
| Read the image's first object every 20 ms | Chosen for Ceph, whose OSD runs natively. The records form a ring of 64, so none is missed. |

A guest continues after the highest sequence number on its disk. A start on an old image then shows
as a repeated number, and needs no second checker.

The negative control stops the watchdog, turns its device and its filter off, and declares no
datastore. On Ceph the old guest then wrote between its successor's writes, and the checker reported
P1, P2 and a lost write. With the datastore declared, the same sabotage passes.

## The cost of a launch

A start took 25 s, and two at once exceeded 0.4.0's launch timeout forever. The journal showed four
runs of `apparmor_parser` for each start. One run, on an otherwise idle host:

| option | time |
|---|---|
| Debian's default | 2.7 s |
| `no-minimize` | 2.7 s |
| `compress-fast`, `no-diff-encode` | 2.9 s |
| `no-expr-simplify` (chosen; the policy is the same) | 0.7 s |

A start then takes 12 to 20 s on a lightly loaded machine, and over a minute at a load of 100 on 32
cores. Times to the first write therefore say little about real hosts. The time until the start is
issued hardly depends on the load.

## One vCPU in CI

At a load of 90, two rebooting hosts of one run hung. In one, two vCPUs stayed at the same instruction
in `inet_getpeer`, the first time that the kernel used it. The kernel patches a static key there, and QEMU 7.2
can keep a stale translation of its temporary breakpoint. 37 power cycles did not reproduce that. Toggling
`kernel.sched_schedstats` under load did: both hosts with two vCPUs hung within 80 toggles. The vCPUs trapped at an
address that held a NOP, and continued once the monitor's `singlestep on` forced a new translation. Two hosts with one
vCPU survived 10,080 toggles. Such a host boots in 90 s instead of 28 s (at loads of about 60 and 7, so the true ratio
is smaller), and its starts are slower. CI uses one vCPU, because a rare hang there blocks every change.
One vCPU was too slow for the random cases: a launch took 150 s. While the testbed waits for a boot, it therefore rewrites the
instruction at which a vCPU spins, through QEMU's debugger. That freed four of four provoked hangs. A hang at another time remains possible.
The default stays at four, which leaves NFS's 90 s lease more room within the two minutes.

## Isolation

Named network namespaces and pid files, as in the prototype, leave machines behind when a run is
killed. The testbed instead runs as process 1 of new process, network and mount namespaces, with a
tmpfs on `/run`. The kernel then removes everything.

A power loss is QMP's `stop`, and the power returns with `system_reset`. That keeps the taps and the
logs' connections. The firmware follows each reset with four of its own, which first counted as
resets by the watchdog.

## Wrong guesses

- q35 has an iTCO device whose driver loads beside the i6300ESB's, so `/dev/watchdog` was a race. The
  other driver is now blacklisted.
- We took the hosts' events to arrive within milliseconds. `tail` polled once a second, because the log did not exist at its start, so the
  starts in the tables below are up to 1 s late. The times of writes were not affected.
- A timer of `systemd-run` may fire a minute late, which looked like a slow handover.
- A Linux guest's boot was first allowed as much time as its first boot had taken. Under a changing
  load it took between two and over four minutes, so P3 now ends at the state `running` for those guests.

## Measurements

Three hosts with one boot-sector guest each, on 32 cores that other work kept at a load of 20 to 110.
Each figure is one run, in seconds from the fault, with default settings unless the row names others.
0.5.0 is the code of its last hours, built with -O1. The versions did not run alternately. The launch
alone took 9 to 80 s with the load, so compare the starts that were issued, not the first writes.

| power loss | 0.4.0: start issued / first write | 0.5.0 |
|---|---|---|
| iSCSI | 55.5 / 73; 55.1 / 135 | 45.0 / 75; 45.7 / 73; 45.7 / 76; 46.5 / 118 |
| Ceph | 55.4 / 77; 55.7 / 171 | 45.0 / 66; 45.2 / 80 |
| NFS, server lease 90 s | 54.8 / 127; 55.8 / 153 | 45.8 / 103; 45.7 / 114; 45.0 / 176; 45.6 / 201 |
| NFS, server lease 45 s | | 45.8 / 75; 45.1 / 77; 45.3 / 76 |
| iSCSI, fast profile, no AppArmor | | 8.9 / 31 |

Every first write above 120 s failed P3, at a load of 50 to 110. In the two slow NFS runs of 0.5.0, the last
launch began within 4 s of the lock's release, and took about 80 s.

| other faults, 0.5.0; only * with AppArmor | start issued / first write |
|---|---|
| Cluster link cut; the frozen guest holds its NFS lock | 47 / 68, from the event times |
| Cluster link cut after an upgrade from 0.4.0, Ceph | 45.5 / 58 |
| Self-fencing sabotaged, iSCSI*; the last old write was at 39.7 | 45.8 / 100 |
| Every network cut: Ceph; iSCSI, where the host resets | 45.0 / 65; 46.6 / 106 |
| One host's storage cut: Ceph; NFS; iSCSI | 52.5 / 65; 81.9 / 101; 82.4 / 100 |
| Watchdog stopped, iTCO, Ceph; the reset came after 7 s | 48.1 / 72 |
| Service link cut, fast profile, iSCSI; the guest ignores ACPI for 30 s | 90.2 / 126, which failed P3 at a load of 80 |

| from a stall's end to the last guest's next write | NFS | iSCSI | Ceph |
|---|---|---|---|
| Cluster network, 90 s; 0.4.0 restarted every VM, and needed 40 s | 0.8 | 0.8 | no restart |
| Every network, 90 s | 1.8 | 5.9 | no restart after 60 s |
| Every network, 60 s, one host 20 s later | 1.4 | | |
| Every network holds its frames for 60 s | 0.1 | | |
| Storage alone, 60 s | 1.0 | | |
| Every network, 17 s; 27 s: too short for a pause | | | 10; 26 |
| Fast profile, 45 s: both links; every network | | 5.5; 4.4 | every host was reset, at a load of 77 |

A multipath failover interrupted a guest's writes for 16 s, and restarted nothing.

Two results are misses. After a stall that is too short for a pause, nothing closes QEMU's connections to
Ceph; the delays fit TCP's back-off. With the 8 s lease, sealing the filter gets 1.25 s, which an emulated
host on a loaded machine can exceed.

## What it found

| finding | outcome |
|---|---|
| In a stall of every network, each host on Ceph was reset | Sealing the filter was too slow. It now runs two programs. |
| After such a stall, a cut-off host on NFS kept its lock for 90 s | The filter dropped the resets of `ss -K`, so the server kept a dead callback channel. |
| With the 8 s lease, each pause ended in a reset | The verification had 1 s, and now has 2.5 s. |
| A host that had lost a datastore tried a live migration for 60 s | It now stops the guest. |
| After a restart of all hosts, the first to report its datastore got every VM | The planner waits for the others. |
| Each retry on a dead host's NFS lock was a whole launch | The supervisor tests the lock first. |
| An open that a dead host's delegation blocked counted as a hung launch | It counts as a held lock after 4 s. No later run met such a delegation. |
| Once, the first launches of all three NFS hosts made no progress for 30 s | We suspected delegations. The client's trace points showed `NFS4ERR_GRACE` for each lock test: the new server had logged that it skips its NFSv4 grace period, but lockd has its own. The testbed now ends that one. |

## The full suite at 0.7.0

It has still not run as a whole. These cases ran one at a time without AppArmor, at a load average of 57 to 115, on builds of the last day.

| case | result |
|---|---|
| `longest-silence partial-faults power-loss-after-silence` on each storage; `nfs-full-export` | Passed ([figures](short-lease-tolerances.md)) |
| `iscsi minority-silences fence-without-answer`, before that entry's changes | Passed |
| `nfs freeze-hazard late-image-writes`; `ceph late-nvram-on-nfs` | Passed. In the first, a successor's write failed once after the old host's return, which put its host on the long lease. We suspect that the old libvirtd restored the image's owner. |
| `iscsi restore`, now on LVM | Failed twice, because the scenario was outdated. The other hosts fenced the old one on the short lease before they lost their power, and a restore now disables a VM on a block device without `--trust-backup-disks`. It then passed, with 118.6 s to the first write. |
| `iscsi-slot-volumes` | Its new step first waited for the state `error`, which follows only after every restart. It passed once it waited for the refusal. |
| `ceph slot-wins early-power-loss` with a delay of 4.5 s | Passed |
| `iscsi-closing-session` | Failed as expected: [testbed-6](bugs/bug-testbed-6.md) |
