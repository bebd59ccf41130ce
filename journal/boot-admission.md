# Boot admission

## Problem

With a wait of 12 s, the boot is the largest phase of a rack's recovery. 800 boots of Debian with PostgreSQL move 330 GB, so 5 GB/s need 67 s, and
priority 900 finished with the last VM. A hand-computed `boot_window_ms` fixed that for one storage and one kind of guest.

The targets were: the top priority within 1.25 times its limit, the last VM within 1.1 times, a third of the running VMs' p99 on FIFO storage, and no delay on fast storage.
A limit below is the storage's time for those requests, or one boot's serial time if that is longer. It includes no launch.

## Where a boot is held

`tests/unit/boot/storm_model.cc` replays the real trace against a queue. All designs in this table used the first estimator, and began without any measurement.
Each cell is the top priority's time and the last VM's, in seconds. 23% of the guests have the top priority.

| design | 13 guests, 81 MB/s | 200, 1.25 GB/s | 100, unsaturated, 0.1 ms | 100, unsaturated, 2 ms |
|---|---|---|---|---|
| Limit | 15.4; 66.8 | 15.3; 66.6 | | |
| No admission | 64.8; 67.1 | 66.6; 66.8 | 1.2; 1.5 | 12.3; 12.6 |
| Before the start, a window that begins at 8 | 55.9; 67.1 | 18.8; 71.2 | 1.9; **4.5** | 19.6; **25.6** |
| Before the start, beginning at 120 | 64.8; 67.1 | **42.4**; 67.4 | 1.2; 1.5 | 12.3; 12.6 |
| Start all, throttle once, never again after a release | 54.4; 67.8 | **47.9**; 67.3 | 1.2; 1.5 | 12.3; 19.8 |
| Start all, throttle by latency alone | 18.6; 73.0 | 16.8; 70.2 | 1.2; 1.5 | 12.3; **37.4** |
| The same, checked against the throughput | 18.6; 73.0 | 16.8; 69.3 | 1.2; 1.5 | 12.3; 14.7 |
| **Final** | 16.8; 70.1 | 16.4; about 68 | 1.2; 1.5 | 12.3; 12.6 |

A gate before the start must guess: a small window delays fast storage, and a large one cannot be taken back. A boot loader has one request pending and a
database up to 97, so even a measured window is soon too large. The gate had less tuning than the throttle, which does not change that dilemma.
The throttle also leaves the starts, and so the specifications, untouched.

Pausing was rejected on paper. It shares the guest's run state with the freeze, the hang detector and migrations, and sets its wall clock back. A throttled guest also shows
whether it still needs I/O. The price is that its timeouts run, hence the bound of 45 s after its first write.

## The estimator, and wrong guesses

The constants were chosen on about 30 storms of 13 to 200 guests.

| guess | what showed it wrong | change, and its gain alone |
|---|---|---|
| One window serves all priorities. | A lower priority slowed the top one's serial reads. | A gain of 1.5 for lower ones. With 2, the top took 1.96 instead of 1.70 times its limit at 2 ms. |
| The top priority can keep to the window. | With 10 s of CPU time for each boot, its last six ran alone. | It runs as a whole: 1.54 to 1.12. |
| A flat latency at a rising throughput proves an idle storage. | Only in the lab: the first round had 1 of 856 samples, and the latency of all. The base became 2.2 ms. | Each round counts the guests that had started: the top went from 22.6 to 17.2 s, together with a finer timer in the block service. |
| Queueing is shared. | With a limit for each disk and no shared one, the last VM took 22.5 s instead of 8.7. | A release if the others gain nothing: 9.3 s. |
| Lower throughput means unused storage. | A storage that halved its speed raised the base 13-fold, for good. | The rise is a trial: 17.3 to 14.9 s for the top. |
| The same, at the end of a priority. | Every boot became due for P3, since the rate for that came from the same rounds. | A separate average: p99 from 0.82 to 0.31 of that without admission. |
| At the deadline, release everybody. | Deep queues starved the boot loaders: the last first write came at 102 s of 97. | Guests that have not written go first: 88 s. |
| Each priority needs its own window. | Twenty priorities left the storage idle at each boundary: the last at 1.27. | One window below the top priority: 1.01. |
| A fifth of the storm can always run. | p99 rose to 0.48 with mixed boots. | The floor is a tenth. |
| A window that restores 85% of the throughput helps. | It cost the top priority up to 0.3 of its limit. | Deleted. |

A measured base latency must be able to rise: without that, a cache that answers the first reads made the last VM up to 4.6 times as late. With it, 1.15.

## Storms that were not used for tuning

[Performance](../docs/performance.md#boot-storms) has the model's table. Of its 11 storms, the first controller met the top priority's target in 7, the last VM's in 8, and the latency's in 6 of the 10 on FIFO storage.
They were run three times during the work, but no constant was chosen for them.

## The lab

80 hosts, of which 20 crash with 856 VMs; 176 have the top priority. Seconds from the first start, one run each. Other work kept the load of the 32 cores between 55 and 125,
so the single shard of the block service was often short of CPU time, and even without admission the storage missed its limit by 4% to 21%. No run on an idle machine exists.

| benchmark | code | load | top priority | last VM | last first write, from the fault | read p99, ms |
|---|---|---|---|---|---|---|
| `boot-storm` | limit | | 14.3 | 69.3 | | |
| | 0.6.0 | 122 | 81.1 | 81.1 | 58.8 | 931 |
| | off, four runs | 55 to 90 | 72.2 to 79.3 | 72.3 to 79.4 | 22.6 to 26.2 | 756 to 872 |
| | first estimator | 57 | 22.6 | 79.1 | 80.4 | 153 |
| | as first landed | 60 to 90 | 17.2 | 76.7 | 77.5 | 162 |
| | before the floor | 60 to 90 | 21 | over 83 | | |
| | final | 60 to 82 | 26.9 | 85.8 | 85.4 | 180 |
| `boot-storm-mixed` | limit | | 14.8 | 53.8 | | |
| | off, two runs | 83, 112 | 63.7, 65.2 | 63.8, 65.2 | 31.8, 32.5 | 512, 514 |
| | before the floor | 92 | 19.0 | 73.9 | 72.8 | |
| | final | 123 | 23.9 | 76.1 | 76.7 | 200 |
| `boot-storm-qemu`, 13 guests | limit | | 15.3 | 66.5 | | |
| | off, two runs | 55, 88 | 75.6, 72.3 | 75.8, 72.3 | 21.3, 19.0 | 57, 56 |
| | first estimator | 57 | 20.4 | 84.0 | 71.1 | 15 |
| | final | 78 | 21.8 | 85.5 | 83.1 | 13 |

So the lab misses both time targets under that load, and the last VM is 6% to 18% later than without admission. At a load of 126, only about 250 boots were throttled for the first 15 s.
That fits a base latency of about 2 ms from waiting for a processor, as in the model's storms with that latency. The other suspect, a stall that looks like a limit for each disk, did not occur in the model.

`./run bench failover` is unchanged: the rack's last first write came after 12.76 s, at a load of 178.

The stand-in replays every twentieth request, on storage with a twentieth of the rates and twenty times the latency. It counts each as twenty, also under a throttle.
Otherwise the throttled guests' 4 requests a second would take 17% of that storage.

A minimal QEMU guest costs its host about 4 ms more for each start (supervisor, watchdog and daemon; 13 guests, three runs each), which is within the noise.

## Ceph on separate machines

40 hosts, 203 boots at a stride of 10, and 8 OSDs on four machines with 400 Mbit/s each. The code is that of "Admit boots by priority", before the last six changes above.
Seconds after the fault, one run each. The limits are about 30 for priority 900 (47 VMs) and 86.

| images | admission | priority 900: p50, p90, last | 500: p50, last | 100: first, p50, last | read p99, ms |
|---|---|---|---|---|---|
| In one object | off | | all from 61 to 88 | | 323 |
| In one object | on | 44, 59, 81 | 69, 115 | 39, 95, 5 VMs over 115 | 53 |
| Striped | off | | all by 86.0 | | 426 |
| Striped | on | 38, 58, 79 | 63, 91 | 33, 87, 92.7 | 65 |

The tail of priority 900 and the early VMs of priority 100 were mostly the benchmark's fault: its operator load set random priorities. A replay of that load's seed shows 17 restarted VMs
that crossed the top priority's boundary in its first 600 commands, and 16 of them are among the 20 outliers. The load now sets another field. The median of 38 s is still about 1.4 times the limit,
counted from the first start.

The final controller, with that load corrected, on 80 hosts with 200 striped boots, 60 of them with priority 900. One run each:

| admission | priority 900: p50, p90, last | 500: first, p50, last | 100: first, p50, last | read p99, ms |
|---|---|---|---|---|
| Off | 77.5, 82.2, 83.7 | 57.3, 78.3, 83.8 | 45.4, 77.3, 83.0 | 559 |
| On | 35.3, 38.2, 46.2 | 42.5, 69.8, 79.2 | 64.9, 80.0, 81.5 | 78 |

Counted from the first start, at about 13.5 s, the limits are 21 and 70 s. The last VM needs 0.97 times its limit, and the latency is a seventh. The top priority's p90 needs 1.17 times its limit,
but **its last VM 1.55 times**.

## The top priority's tail

The records of that run were not kept, so the cause below is the model's, and not a measurement. The model got replicated writes on striped servers, TCP retransmissions, and hosts that are short of CPU time.
Each cell is the top priority's p90 and its last VM, as multiples of the limit, with the controller of that run.

| suspect | model | p90; last |
|---|---|---|
| Latency spread over servers, and the feedback's delay | Four servers, three replicas, 1 to 4 ms | 1.15 to 1.19; 1.15 to 1.20 |
| Retransmissions | 0.5% and 2% of the queued requests | 1.16, 1.22; 1.19, 1.29 |
| **Uneven hosts** | Every 15th guest needs 3 or 5 ms of CPU time for each request | **1.12 to 1.14; 1.33 to 1.66** |
| Lower priorities too early | The lab's storm with a base latency of 2 ms | 1.81; 1.83 |

Only uneven hosts give the measured shape, and those machines had hosts that lost 48% of their time. Ranking by progress made it worse: a slow guest had the least, and so went last.
The last row fits the loaded lab's 1.9. There the top priority alone needs 1.49 times the limit, because its serial reads cannot fill the storage.

Two families served for tuning: 40 Ceph-like storms with slow hosts, and 100 random ones (20 to 300 guests, any storage). The cells are the median and the p90 of the top priority's last VM in the first family.
Each row adds one change to the second row, unless it says otherwise.

| change | top priority | other effect | kept |
|---|---|---|---|
| None | 1.48; 1.85 | | |
| Lower priorities get 1.15 times the saturating count and 2%, not 1.5 and 5%; pending writes count as busy | 1.46; 1.71 | The lab's 1.83 becomes 1.61, and its last VM 1.07 instead of 1.04. | yes |
| The latest start first | | Helps only if a slow host also launches late. | no |
| Running boots first, then the least progress | 1.34; 1.73 | Deep queues accumulate, and end together: a p99 of up to 1.2 times that without admission. | no |
| 30% of the window for the least progress | 1.35; 1.63 | | no |
| **Boots with a latency above the round's median first** | 1.32; 1.62 | The storm's last VM: 1.08 instead of 1.13. | yes |
| That, and the last wave is 15% instead of 25% if one is slow | 1.26; 1.50 | Without the condition, the random family's median is 1.27 instead of 1.23. | yes |
| All that, and a late boot runs until it is measured | 1.23; 1.47 | With hosts that launch 3 s late, 1.18 instead of 1.64. | yes |
| Pending writes are no evidence of an idle storage | no change | The latency's target holds in 40 storms instead of 25, but a base that a cache has lowered recovers too late. | at first only for an assumed base |
| The top priority stays present for 1 s after its last request; it is overdue after 60 s; it always runs as a whole | no gain | | no |

Seeds that no tuning saw, as median, p90 and maximum:

| storms | controller | top priority | within 1.25 | last VM | p99, relative |
|---|---|---|---|---|---|
| 60 with slow hosts | before | 1.53, 1.85, 2.31 | 0 | 1.10, 1.14, 1.19 | 0.33, 0.48, 0.74 |
| | after | 1.21, 1.31, 1.38 | 42 | 1.08, 1.12, 1.16 | 0.20, 0.54, 0.80 |
| 200 random | before | 1.31, 1.90, 3.42 | 69 | 1.07, 1.16, 1.29 | 0.25, 0.47, 0.75 |
| | after | 1.26, 1.78, 3.34 | 96 | 1.07, 1.16, 1.30 | 0.24, 0.46, 0.75 |

In many random storms no controller can reach 1.25: in 169 of the 200, the top priority is within 1.15 times what it needs with the storage to itself.

### On Ceph again

Other machines, with 202 boots, 50 of them with the top priority. Without admission all were ready after 91.6 s, so the limits from the first start are 19.5 and 79 s. Seconds after the fault, one run each:

| controller | priority 900: p50, p90, last | last, times its limit | last VM | what the throttles show |
|---|---|---|---|---|
| As above | 41.1, 44.0, 45.3 | **1.68** | over 95 | All 50 ran together. Lower priorities ran for the first 6 s, and 35 of them twice more. |
| The same | 32.7, 37.9, 38.3 | **1.35** | 91.0 | Two waves of 26. After the top priority, every boot was released for over 10 s. |

The tail is gone, but the whole priority was late. The releases fit a base latency that phases of writes had raised, so those are now no evidence for a measured base either, unless it is below 0.5 ms.
And once the latency has varied twofold, lower priorities get at most an eighth of the storm while the top one boots. In the model that cap changes little: the top priority is within 1.15 times its time alone
in 47 of 50 storms instead of 45. Running the top priority in waves whenever it exceeds 15% made the model worse, also with separate links for reads and writes, and was not kept.

| with those two changes | priority 900: p50, p90, last | last, times its limit | last VM | what the throttles show |
|---|---|---|---|---|
| First run | 28.8, 34.6, 52.0 | **2.0** | **over 110** | No false release. Two guests needed 16 s more than the others, unthrottled and on a nearly idle storage. |
| Second run | 32.5, 39.3, 40.4 | **1.43** | 98.9 | No false release; the p99 was 46 ms. |

These two runs were on further machines, on which all but one guest were ready after 84.8 s without admission, and that one after 91.6 s. By 84.8 s, their ratios would be about 9% higher.

So **no run on Ceph has met 1.25**, and the variation between runs exceeds that between the controllers. In the first of these, the floor of 2% let only four boots use the storage while the two were awaited.
It is 5% again, which has not been run on Ceph. In the model's 60 storms with slow hosts, the final controller gives 1.21, 1.31 and 1.36. Why those two were slow was not examined. The false releases had also kept the storage busy: without them, the last VM is later.

## The deadline across leader changes

A test of faults delayed a first write to 135 s. The guess was one cause: a new leader forgot which guests were due, and what a first write costs.
With that fixed, the new simulator run still failed 6 of its first 38 seeds, one of them without any leader change.

| cause | fix | seeds that fail afterwards |
|---|---|---|
| The scheduler's memory | The due set became one number, the lead time. Hosts return it, and enforce it themselves. | 16% |
| One written guest with a queue of 40 starves the due boot loaders. It ran because it was overdue, had reached its 45 s, or filled the minimal window. | The others get only spare capacity until the due ones have written. | 2.5% |
| A restarted daemon took a guest's whole age as unthrottled time. So the boot ended at once and was never throttled again, and its latency raised the base twentyfold. | The first sample after a gap measures nothing. A throttled writer stays throttled, and the lead time has 5 s more. | 3 of 4,000 |
| A host released its guests a second before the leader regarded them as due; and a distorted estimate let one writer run. | Hosts report their due guests. Writers wait whatever the estimate, once any boot is throttled. | 0 of 5,000 new ones |

The table of large storms then showed two regressions, so it is no longer unused for tuning. Running the storm's last quarter together had doubled the p99 of 800 boots, for 0.01 of the last VM's time, and was removed.
And the lead time added a boot loader's serial time to the storage's. With 5 ms, all guests were due after 16 s, and the top priority waited for them until 67 s. The maximum of the two gives 24 s.

A typical cost as the prior for a first write was rejected: with the tenth of a boot that the Ceph benchmark replays, it makes every guest due at once.

## What stands in the way

- The first decision needs 1 s of samples, so a top priority whose limit is a few seconds misses 1.25.
- With a base latency of 1 ms or more, or with CPU time in the boot, the top priority alone cannot fill the storage during its boot loaders. The limit above ignores that.
- A guest whose own host needs longer than the limit remains a tail.
- If each guest's data lies on one of many servers, a window that ignores the servers leaves some idle: 1.1 to 1.5 for the last VM in the model.
- A storm of 13 has a p99 of 0.36: one guest's own queue is that deep.
