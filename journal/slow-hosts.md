# Starts on slow hosts

## Problem

Every survivor got the same number of starts. With 800 QEMU guests on 60 two-core hosts, the last first write came 40 s after the first launch, where 11.4 s
would do if the launches were divided by speed. A survivor at a tenth of the speed kept its VMs down for 185 s. The targets: 1.3 times the limit, and at most 15 s more for the slow survivor's VMs.
docs/internals/starts.md describes the result.

## Options for the withdrawal

| option | verdict |
|---|---|
| The planner's RELOCATE of a starting VM | Its stop kills an instance that has begun meanwhile, and replaces the VM's cause. Not built. |
| A committed "withdrawing" state with a reserved destination | One more commit, a new snapshot field, and a movable VM with a target, which several loops over a host's VMs do not expect. Not built. |
| **A request outside the log; the host's report is the only new transition** | Kept. A lost request, or one of a deposed leader, is harmless. The VM keeps its reservation until the destination's is appended. |

The model shows why the watchdog must decide, not the agent: an earlier daemon's launch can still be in the socket (`agent_confirms`). It must also remember the cause, or a daemon's restart
turns the withdrawal into a crash (`cause_kept_by_agent`). `kStop` would stop an admitted instance on a watchdog of 0.6.0, so the request uses `kResume`, which every version answers safely.

## Each mechanism, in the simulator

20 hosts, of which 5 fail with 200 VMs; 13.3 starts for each survivor, as at full size. A launch takes 550 ms of CPU time, waits 150 ms, runs, and takes 100 ms more until its first write.
Launches share the idle part of two cores: 0.76, or from 0.2 to 1.32 on uneven hosts. The numbers are the time from the first launch to the last first write, divided by the limit (10 to 13.5 s), for three seeds.
The loads of a seed differ between the rows. The switches were temporary. Without any of the three, the code behaves like 0.6.0.

| | equal hosts | uneven | uneven, and processors that differ by 2 | uneven only from the fence on |
|---|---|---|---|---|
| none | 1.07 | 2.1, 2.8, 3.8 | 1.9, 2.9, 4.4 | 2.9, 3.2, 3.0 |
| window | 1.11 | 3.3, 3.1, 3.8 | 3.9, 3.1, 4.2 | 2.0, 3.0, 1.9 |
| division | 1.07 | 1.07, 1.05, 1.07 | 1.31, 1.45, 1.37 | 2.9, 3.2, 3.0 |
| withdrawal | 1.07 | 1.28, 1.74, 2.16 | 1.17, 1.79, 2.07 | 1.66, 1.81, 1.85 |
| window, division | 1.11 | 1.10, 1.10, 1.08 | 1.38, 1.47, 1.45 | 2.0, 3.0, 1.9 |
| window, withdrawal | 1.11 | 1.14, 1.16, 1.13 | 1.18, 1.14, 1.20 | 1.16, 1.16, 1.12 |
| **all three** | 1.11 | 1.12, 1.18, 1.08 | 1.18, 1.13, 1.20 | 1.16, 1.16, 1.12 |
| withdrawals: window, withdrawal | 0 | 37, 36, 31 | 38, 38, 29 | 34, 34, 27 |
| withdrawals: all three | 0 | 1, 2, 0 | 15, 12, 14 | 34, 34, 27 |
| all three, 80 hosts and 800 VMs | | 1.11, 1.13, 1.14 | | 1.18, 1.21, 1.19 |
| none, 80 hosts and 800 VMs | 1.08 | 3.8, 3.9, 3.7 | | 3.6, 4.2, 3.1 |

- **The window and the withdrawal need each other.** With eight launches at once, little is left to withdraw. The window alone gains nothing, and costs equal hosts 0.4 s.
- **The division adds no speed to those two,** but avoids most withdrawals. It is also the only one that helps affinity groups, and a cluster below feature version 3.
- With one host at a tenth of the speed, its two launches end after 17.2 s, 5 s after the limit, whether or not its idle time shows the cause.

These runs preceded one later change: idle time now widens the window only after a launch has succeeded (see below).

## On separate machines

bench/ceph_rack, 80 two-core machines with QEMU guests, at the first commit of this work: the last first write came 24.1 and 24.5 s after the fault (0.6.0: 77 s). That is 1.1 times the limit, with 62 to 66 withdrawals.

## In the lab

Four racks of four hosts, with the usual uneven VM sizes and priorities; one rack with 159 VMs loses power. `slow_launches` sets each survivor's cost 4 s before that, so no host's speed is known.
Seconds from the first start to the first write, on a machine with a load of about 100.

| | limit | 0.6.0: p50 | last | now: p50 | last | withdrawals |
|---|---|---|---|---|---|---|
| Launches of 0.5 to 3 s | 11.2 | 11.2, 10.5, 11.2 | 42.1, 42.2, 42.2 | 6.5, 6.5, 6.6 | **12.1, 12.9, 12.2** | 27, 27, 28 |
| 1 s, and 10 s on one host | 14.3 | 12.9 | 130.6 (P3 violated; one run) | 8.1, 8.1, 8.1 | **20.1** each; other hosts 15.1 | 11 |
| Free launches | | 0.03, 0.04, 0.05 | 0.06, 0.07, 0.09 | 0.06, 0.04, 0.10 | 0.09, 0.07, 0.16 | 0 |

Free launches lose about 30 ms, since the window doubles from two. The two launches that a slow host begins are its highest priorities, and they finish last. Only a known speed avoids that.

## What failed

- **A gain of 20% made balanced hosts trade VMs.** The estimates err by up to a third, and 37 of 200 starts moved, some three times, for nothing. A destination with waiting starts of its own
  now needs 60%, since a later round decides as well; a second withdrawal needs 4 s. That left 0 to 2.
- **A starved launch looked like one that waits for I/O,** freed its slot after 3 s, and the slow host began a third: 25.7 s instead of 17.2. Without idle time the slot now lasts 15 s.
- **Our first model of a hung libvirtd was only a very slow processor.** A hung one leaves its cores idle, so the window widened, and all 14 launches began. Idle time now counts only after a success.
  Stalled launches still free their slots, because the stall may be the VM's own, so a hung host begins 8 of its 14. They run elsewhere after 21.5 to 27.5 s, 10.5 s of which are the drain time.
- **Idle hosts counted as no faster than the median of the busy ones,** and at the end the only busy one is the stalled host. No destination was then quick enough to end its launches.
- **Where every launch took 26 s, the last five were ended** as far slower than the first ones, because their time in the queue counted. The quick peer must now have started within 8 s.
- **With two hung hosts, VMs alternated between them for good.** A retry avoided only the last host, and the other hung one was the emptiest. A tester found it with the lab's new action.
  A retry now avoids every host that it has tried, and every host whose launches hang.

## Two waves under a shortage

The first wave deferred a VM that would take the capacity of a higher priority, but that deferred VM did not hold back the lower ones in turn. Two of eight generated fleets at 115% showed it; none does now.
