# A rack of QEMU guests on Ceph

## Problem

With stand-ins a recovery costs almost nothing beyond the lease. With real guests, 0.4.0 needed 25 s or more beyond it: the drain
time, then the launches behind the dead hosts' locks. The storage fence was built to remove the drain time and the locks, and had
run only on a few hosts. The targets: starts issued within the lease + 1 s, and a p99 first write within the lease + the launch floor + 1 s.

## Method

80 two-core machines in four racks ran 3,200 QEMU guests under libvirt, with default settings (a 45 s lease). Their raw disks were
on Ceph 16.2: one monitor, six OSDs on three eight-core machines, three replicas, cephx. A guest is a 16 MiB boot sector under
software emulation. It writes every 2 s, and reports each acknowledged write on a serial port, which gives the write's time.

Each run founded a new cluster, with no locks and an empty blocklist, and started all VMs (28 to 36 s; not recorded in run 1). 0.5.0 had the
pool as a datastore, with no unprotected VM. A client ran 20 CLI commands a second, half `vm show` and half `vm set --priority`, with Zipf 1.1.
The fault hit the leader's rack, which had 799 to 801 VMs.

- 0.5.0 is cc95f67, built with -O1. "Fixed" adds only the change of 87b4847. Run 9 checks a later commit, also with -O1. 0.4.0 is f6dcdb1.
- The watchdog was the stand-in timer, not a device. libvirtd was unprivileged and had no security driver.
- Processors differ between the machines by up to a factor of two, and clocks by tens of milliseconds. The network was tunnelled through the same cores.
- Times count from the beginning of the fault, which took 0.5 to 1.4 s to apply. The old hosts' deadlines were at 44.4 to 45.3 s.
- The scripts were prototypes, and are not in the repository.

## Every run, in order

Seconds after the fault. A stage's time is that of the last host or VM. Each survivor got 13 or 14 starts.

| run | version | the rack is | revoked | storage fenced | fenced | starts issued | first write p50 | p99 | last |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | cut off, but reaches Ceph | 39.8 | 40.9 | 45.0 | 45.0 | 53.1 | 61.1 | 63.1 |
| 2 | 0.4.0 | cut off, but reaches Ceph | 39.7 | | 44.9 | 54.9 | 69.8 | 75.7 | 77.9 |
| 3 | 0.5.0 | cut off, then without power | 39.9 | 40.9 | 45.1 | 45.1 | 52.8 | 61.6 | 62.6 |
| 4 | **fixed** | cut off, then without power | 40.0 | 41.4 | 45.3 | 45.3 | 51.8 | **58.6** | 59.6 |
| 5 | 0.4.0 | cut off, then without power | 39.8 | | 45.0 | 55.0 | 62.3 | 70.4 | 73.4 |
| 6 | **fixed** | cut off, but reaches Ceph | 40.6 | 41.8 | 45.8 | 45.8 | 52.0 | **58.0** | 59.1 |
| 7 | 0.4.0 | cut off from everything | 40.5 | | 45.8 | 55.8 | 62.4 | 69.5 | 70.5 |
| 8 | **fixed** | cut off from everything | 40.5 | 41.9 | 45.8 | 45.8 | 51.5 | **58.0** | 58.4 |
| 9 | 18b565d | cut off, but reaches Ceph | 40.4 | 42.1 | 45.6 | 45.6 | 51.4 | **58.0** | 63.5 |

In every run all of the rack's VMs wrote again, and no other VM restarted. No old instance had a write acknowledged later than 4.1 s
before its deadline, or 8.1 s before its successor's first write. A new leader was elected after 1 s (0.4.0: 2 s).
Commands took 67 to 95 ms at p50, and at most 7.3 s. In run 2, 80 of them failed because they reached the minority; none failed on 0.5.0.
After run 1 the partition was healed: within 12 s all 20 hosts were online again, and none of their old guests was left.

**The launch floor** is the same 800 launches by a script: 60 of the same machines, each with its 40 guests and an idle cluster, eight
launches at a time, with released locks. The first write came after 5.1, 5.1 and 5.3 s at p50, and **9.9, 10.7 and 10.5 s** at p99.
A warm-up trial before them gave 5.1 and 9.4 s.

## The fence never broke a lock

In run 1 the first writes fell on whole seconds, on all hosts at once, while those of the initial start did not. That is the
interval at which the monitor publishes maps, and run 3 counted 17 new maps. `rados_list_lockers` prints an owner as `v1:IP:0/NONCE`, and
`rbd_watchers_list` as `IP:0/NONCE`, so `break_lock` matched no owner and returned success. librbd then blocklisted each owner again, and waited
for the map. No test saw it, because the successor wrote anyway; one now checks the lock with no successor. The fix gains 3 s at p99 and 1 s at p50.

We feared that librbd's second entry would replace the ten-year expiry by its one hour. It did not: all 800 entries kept theirs.

## What follows

- Starts are issued within the lease + 1 s. That target is met.
- p99 - lease is 13.0 to 13.6 s (0.4.0: 24.5 to 30.7 s). **The target, 10.9 to 11.7 s, is missed by about 2 s.** Up to 0.8 s of the difference from the floor lies before
  the starts are issued. From there, p99 takes 12.2 to 13.4 s. The rest was not profiled. Unlike the script, a launch also starts a supervisor, and lists and
  commits QEMU's Ceph clients before it resumes; the floor also had no operator load.
- In run 9 the last VM wrote 5.5 s after the p99. The cause was not examined.
- Two cores and software emulation dominate what remains. Eight-core hosts were not measured.
- In runs 1, 6 and 9, 11, 7 and 3 guests of the cut-off rack did not drain after the freeze, and were killed. Their clients were being blocklisted at that time,
  which is the likely cause. Their hosts were already revoked.

## An idle host with 40 guests

Medians of 20 hosts over 20 s, before runs 1 and 2, without QEMU. Memory is the proportional set size.

| | 0.4.0, % of a core | MiB | 0.5.0, % of a core | MiB |
|---|---|---|---|---|
| `qfenced` | 0.3 | 15 | 0.65 | 18 |
| 40 supervisors | 2.3 | 96 | 0.0 | 95 |
| watchdog | 0.1 | 2 | 0.1 | 1 |
| `qfence-rbd` | | | 0.15 | 10 |
| libvirtd | 3.7 | 20 | 0.05 | 19 |
| all (worst host) | 6.4 (7.9) | 132 (134) | 0.9 (1.2) | 143 (146) |

The limit is 2% and 144 MiB, which the product's own processes meet with 124 MiB.
