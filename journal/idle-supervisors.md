# The idle cost of 40 guests, and qfence's share of a launch

## Problem

On 80 two-core hosts, 40 idle supervisors took 6% of a core, and 15% during the launches. 0.5.0's took 0.0%. The targets for all of qfence:
2% of a core when idle, and 4% at 20 commands a second. [Both are missed at 80 hosts](#what-remains-on-a-host-among-80).

## Cause

We guessed that operator commands woke the supervisors. They do not: the cost is the same without them. `strace` showed the chain:

1. Since 0.6.0, `IoStallDetector` asks QEMU about each virtio queue every 10 s, and once more to find the last queue.
2. libvirtd 9.0 rewrites the domain's status file for each such command, with the same text. `StatusGate` stops QEMU for each write.
3. dnotify names no file, so each write woke all supervisors. For 1 s after its own write, any `unlink()` in the directory made a supervisor run all its modules,
   and the gate's temporary file caused two of those. Guests that had started together sampled together.
4. Each run read and parsed the status, and three modules parsed it again. `malloc_trim` then returned the pages that the next run faulted in.

So the cost grew with the square of the guests. Each write also made the domain guard of `qfenced` lock all 40 lock files.

## Method

One machine with a load average of 60 to 130 on 32 cores, so caches were cold, and only CPU time is comparable. Three hosts in namespaces, one Ceph OSD, 40 guests of
bench/ceph_rack on the measured host, and 3,160 disabled VMs. Each window is 20 s. The second has 20 commands a second, and includes the re-inspection of
the RBD images, which takes about 1.5% for 20 s of each minute. The scripts were prototypes. A host among 80 has more lease and log traffic.

## Each step, one run each

Percent of a core. The changes within a step were not measured apart.

| | supervisors, idle | their memory, MiB | libvirtd | `qfenced`, idle | `qfenced` of a follower, 20 commands a second |
|---|---|---|---|---|---|
| Before | 8.0 | 89 | 2.2 | 1.1 | 3.7 |
| A: parse only a changed status; foreign events are cheap, and deferred under the lease; one command for each queue; a phase for each guest | 2.3 | 92 | 1.6 | 0.8 | 3.4 |
| B: A, with a kept connection and one `malloc_trim` for each burst | 1.8 | 93 | 1.4 | | |
| C: the domain guard skips supervised domains' events, and states with equal lists (in B's run; the last figure is from the next table's runs) | | | | 0.7 | 2.3 |

## Against 0.6.0, alternating

| | 0.6.0 | now |
|---|---|---|
| Supervisors, idle | 7.6, 8.2, 9.8 | 1.3, 1.8, 1.8 |
| **All of qfence, idle** | 9.7, 10.1, 12.2 | **2.8, 3.7, 3.7** |
| **All of qfence, 20 commands a second** (\*: the host was the leader) | 14.0\*, 16.6\*, 20.3\* | **6.4, 8.6\*, 6.7** |
| libvirtd, idle | 1.9, 1.9, 2.8 | 1.1, 1.5, 1.6 |
| Recovery of 13 realistic guests, CPU-seconds: supervisors | 0.66, 0.66, 0.70 | 0.48, 0.46, 0.47 |
| The same: all of qfence | 1.05, 1.10, 1.11 | 0.83, 0.82, 0.87 |
| The same: QEMU and libvirtd | 11.8, 11.8, 11.7 | 11.3, 11.8, 11.5 |
| The same: last first write, s (libvirt alone: 2.3, 2.8, 2.5) | 2.7, 2.3, 2.6 | 2.7, 2.3, 3.1 |

The wall times show only the machine's load. qfence's share of a launch's CPU time fell from 8.5% to 7%.

## The deferral was removed

While the gate holds its lease, a write of the own status begins with a lease break, which needs no directory event. Events matter only when libvirtd unlinks the leased file, which it does
right after its `rename()`. So for 1 s after each run of the modules, every event is examined at once, as before. After that, a foreign event defers the next examination by 1 s.
If libvirtd stalls for over 1 s between those two calls, its next write can be seen up to 1 s late. Before, that write was seen at once, but the lost lease itself could go unnoticed until then.

A second reader showed that a disk switch and a host failure in that second would lose writes, so the deferral was removed again. A foreign event now costs a wakeup, a `read()` and two `fstat()` calls.
**Every figure here, and in [where-the-time-goes.md](where-the-time-goes.md), was measured with the deferral.** The cost without it was not measured.

## Resident probes, and inspections without librbd

The [monitor proxy](qmp-proxy.md) took the samples out of libvirtd. A profile then showed 35% of the daemon's and helpers' time in about three starts of `qfence-libvirt` every 10 s, nine tenths of it in the loader and the kernel,
and 20% in librbd, which copies its whole configuration for each open.

| option | result |
|---|---|
| Probe less often | An operator's new network would be seen later. Not built. |
| A fork server | Saves the loader, but not the page faults, and the daemon would not be the probe's parent. Not built. |
| **Each probe's process stays, and repeats its run on request** | Chosen. A timeout still kills it. The first version exited after a failure, and so left a third of the cost: hosts without TLS fail every migration probe. |
| **List an image's watchers on its header object** | Chosen. Three requests instead of about twelve, also on the path of each launch. It needs librados's C++ API. |

Four hosts with 30 guests each and one OSD, 60 s, one run each, with a load of 40 and then 110. Percent of a core for each host:

| | `qfenced` | probes | `qfence-rbd` | supervisors and resident probes | watchdog | total |
|---|---|---|---|---|---|---|
| Before | 0.75 | 0.81 | 0.58 | 0.30 | 0.12 | 2.56 |
| Both changes, with the first version of the probes | 0.73 | 0.28 | 0.28 | 0.36 | 0.14 | 1.79 |

## What remains, on a host among 80

bench/ceph_rack on separate two-core virtual machines, 40 guests on each; `perf` on 20 followers for 30 and 20 s. It covers `qfenced`, `qfence-rbd` and the watchdog; the supervisors and probes add about 0.5%.

| percent of a core | median; range | of one host: main thread | lease thread | log's disk thread | domain guard | `qfence-rbd` | watchdog |
|---|---|---|---|---|---|---|---|
| Idle | 2.8; 2.0 to 4.5 | 1.0 | 0.95 | 0.1 | 0.2 | 0.4 | 0.15 |
| 20 commands a second | 4.4; 3.6 to 8.1 | 2.45 | 0.9 | 0.7 | 0.4 | 0.1 | 0.15 |

**So the targets of 2% and 4% are missed on these machines, by 1.3 and 0.9 points.** No function has over 5%, and half of the time is the kernel's, led by context switches, which are slow in nested virtualization.

- The lease thread exchanges 320 datagrams a second with 79 voters, at 30 µs each. That is the price of renewals every 0.5 s; `renewal_mode=aggregated` lowers it, but needs one more second before a mark.
- The main thread compares all 40 guests with the state at each round, on cold caches. Skipping unchanged guests could save about 0.5%, but a missed change would then stay missed.
- Under commands, each host stores and applies every entry, and serves a share of the TLS handshakes.
- In a rack's recovery, a survivor spent 2.1 CPU-seconds of about 14: 0.75 in the main thread, 0.6 in starting supervisors, 0.2 in the log's disk thread. Halving all of it would gain 0.5 s of 21.

## libvirt's 400 `qom-get` commands stay

They cost 3.7 of a recovery's 12.5 CPU-seconds. Deleting the capability `cpu-unavailable-features` makes libvirt read QEMU's CPUID words instead. Under software emulation, that left the live `<cpu>` of
`host-model`, `maximum` and Cascadelake-Server unchanged. But it is not the same check:

- Those words lack the features that are bits of an MSR. libvirt's source then refuses every CPU that lists one, and 9.0 did: `Some features cannot be reliably used with this QEMU: rdctl-no`.
  Under KVM, we expect `host-model` of a current Intel host to list such features. So the guests that would gain are mostly benchmark guests.
- The same data verifies the Hyper-V features, `invtsc` and `pvspinlock`, and becomes the `check='full'` CPU that a migration's target enforces. None of that was tested under KVM.

We read the source of versions near 9.0 only. The repository exceeded the size that could be fetched, and version 11 was neither read nor run.
