# The recovery forecast

## The problem

`plan --fail` named each VM's destination and release time. The release is the smaller part: in the measured failover of PostgreSQL it came at 9 s, and the application answered at 85 s.
Nothing said before a failure whether the two minutes would hold. The target was a p99 within 20% on fleets that the model was not fitted to.

## The design

Only the chosen option of each row was built; the others were rejected by reasoning.

| question | options | choice |
|---|---|---|
| How to predict | Run the real planner and agents in virtual time; a closed formula; a small event simulation | The simulation. The planner would run again for each event of each host's loss, and has no model of launches or storage either. A formula cannot combine chains, throttles and a shared storage. The price is that it restates the start gate's policy, and it missed one rule (seed 106). |
| Where the measurements are | New records of launch speeds and storage rates; ask the leader; derive them from the state | Derived. Each VM's history dates its launches, and the incidents date the boots. The only new measurement is whether a boot was throttled. Any host can answer, and a new leader loses nothing. |
| A storage's capacity | The leader's saturating count; the time between the ends of boots in a storm | The latter. The count exists only during a storm, and is no rate. Charging each boot the time since the previous end gives a cost for each priority, whatever resource is scarce. |
| Destinations for `status` | The planner for each host and rack; the host that would launch first | The latter. `plan --fail` uses the planner's, so the two can differ under `max_starts_per_host`. |

An incident stores the objective of its time, and when a VM that never became ready was disabled. Otherwise a changed setting, or the removal of the late VM, would turn `missed` into `met`.

## Accuracy

`bench/forecast_accuracy.py`, stand-in VMs, 32 cores at a load of 50 to 110. Each fleet ran once in each round. The model has no fitted constant, but each round's misses changed it,
so only the last round is of the final code on unseen fleets.

### Round 1

| seed | hosts | features | loss | VMs | predicted p99, s | measured p99, s | error | median error of a VM |
|---|---|---|---|---|---|---|---|---|
| 1 | 6 | dependencies, uneven hosts | 1: r2 | 8 | 33.6 | 32.6 | +3% | 8% |
| 1 | 6 | dependencies, uneven hosts | 2: r3 | 9 | 33.6 | 30.8 | +9% | 24% |
| 2 | 9 | throttle, uneven hosts | 1: r1 | 16 | 38.1 | 50.0 | -24% | 29% |
| 2 | 9 | throttle, uneven hosts | 2: r4 | 13 | 38.1 | 40.4 | -6% | 20% |
| 3 | 8 | dependencies | 1: r2 | 14 | 22.1 | 22.1 | +0% | 0% |
| 3 | 8 | dependencies | 2: r3-h1 | 16 | 22.1 | 22.1 | +0% | 0% |
| 4 | 8 | dependencies, storage, uneven hosts, long lease | 1: r2 | 27 | 25.6 | 44.6 | -43% | 16% |
| 4 | 8 | dependencies, storage, uneven hosts, long lease | 2: r4 | 14 | 29.6 | 30.3 | -2% | 10% |
| 5 | 7 |  | 1: r3 | 30 | 19.0 | 19.0 | +0% | 0% |
| 5 | 7 |  | 2: r4 | 17 | 19.0 | 35.1 | -46% | 46% |
| 6 | 11 | uneven hosts, long lease | 1: r1 | 36 | 23.4 | 22.9 | +2% | 3% |
| 6 | 11 | uneven hosts, long lease | 2: r2 | 32 | 21.9 | 23.8 | -8% | 5% |
| 7 | 7 | dependencies, storage, uneven hosts | 1: r3 | 16 | 17.9 | 40.4 | -56% | 54% |
| 7 | 7 | dependencies, storage, uneven hosts | 2: r1 | 39 | 85.6 | 99.6 | -14% | 61% |
| 8 | 9 | dependencies, throttle, long lease | 1: r2 | 10 | 27.9 | 27.9 | +0% | 0% |
| 8 | 9 | dependencies, throttle, long lease | 2: r4 | 35 | 62.7 | 72.2 | -13% | 3% |

- **Seed 2.** With one start at a time, no launches overlap, and each host got the fleet's median interval. It is now scaled by the host's own latency, and starts move by the hosts' loads, as in the planner.
- **Seed 5.** The second crash came 0.14 s after three of eight voters had restarted, and the revocation took 25 s. That matches the time for which a voter that has regained a majority suspects nobody.
  The forecast does not model it. The benchmark now waits 25 s, and the manual states the limit.
- **Seed 7, second loss.** Each level of a dependency chain has a storm of its own, and only the last was used. All storms of an incident now count.
- **Seeds 4 and 7, first loss.** See below.

### Round 2

| seed | hosts | features | loss | VMs | predicted p99, s | measured p99, s | error | median error of a VM |
|---|---|---|---|---|---|---|---|---|
| 101 | 8 | storage | 1: r2 | 9 | 11.1 | 22.6 | -51% | 36% |
| 101 | 8 | storage | 2: r3 | 20 | 38.5 | 36.7 | +5% | 10% |
| 102 | 10 | dependencies, throttle | 1: r2 | 30 | 41.6 | 40.7 | +2% | 0% |
| 102 | 10 | dependencies, throttle | 2: r3-h1 | 14 | 30.8 | 29.1 | +6% | 5% |
| 103 | 10 | long lease | 1: r4 | 27 | 19.1 | 19.0 | +0% | 0% |
| 103 | 10 | long lease | 2: r3-h1 | 13 | 19.1 | 19.1 | +0% | 0% |
| 104 | 6 | uneven hosts | 1: r1 | 7 | 20.2 | 19.9 | +1% | 1% |
| 104 | 6 | uneven hosts | 2: r4-h1 | 8 | 20.1 | 19.9 | +1% | 1% |
| 105 | 6 | storage | 1: r3 | 18 | 13.3 | 45.3 | -71% | 70% |
| 105 | 6 | storage | 2: r4 | 13 | 33.5 | 33.5 | +0% | 13% |
| 106 | 6 | throttle | 1: r4 | 28 | 35.7 | 35.7 | +0% | 0% |
| 106 | 6 | throttle | 2: r1-h1 | 21 | 25.4 | 35.7 | -29% | 0% |
| 107 | 7 | dependencies | 1: r2 | 12 | 32.5 | 31.9 | +2% | 2% |
| 107 | 7 | dependencies | 2: r3-h1 | 8 | 32.2 | 31.4 | +3% | 2% |
| 108 | 4 | dependencies, uneven hosts, long lease | 1: r2 | 8 | 30.4 | 30.3 | +0% | 0% |
| 108 | 4 | dependencies, uneven hosts, long lease | 2: r3 | 11 | 30.4 | 30.2 | +1% | 0% |
| 109 | 11 | dependencies, uneven hosts | 1: r3 | 24 | 30.9 | 30.7 | +1% | 3% |
| 109 | 11 | dependencies, uneven hosts | 2: r1 | 44 | 33.0 | 33.1 | -0% | 2% |
| 110 | 10 | storage, uneven hosts | 1: r4 | 27 | 15.7 | 30.3 | -48% | 50% |
| 110 | 10 | storage, uneven hosts | 2: r3 | 10 | 17.0 | 17.2 | -1% | 2% |
| 111 | 9 | storage | 1: r2 | 13 | 11.6 | 21.6 | -46% | 23% |
| 111 | 9 | storage | 2: r4 | 30 | 37.5 | 37.3 | +0% | 26% |
| 112 | 8 | dependencies | 1: r4 | 14 | 27.8 | 27.6 | +1% | 1% |
| 112 | 8 | dependencies | 2: r3-h1 | 9 | 27.7 | 27.5 | +1% | 1% |

**Seed 106.** The planner put all of one priority on two empty hosts, and their throttles held the lower priority on every other host. The simulation lacked that rule of the start gate.

### Round 3, the final code

Seed 106 is repeated, and so is not unseen. Of the other 22 losses, 19 are within 20%.

| seed | hosts | features | loss | VMs | predicted p99, s | measured p99, s | error | median error of a VM |
|---|---|---|---|---|---|---|---|---|
| 106 | 6 | throttle | 1: r4 | 28 | 35.7 | 35.8 | -0% | 0% |
| 106 | 6 | throttle | 2: r1-h1 | 21 | 35.7 | 35.7 | +0% | 0% |
| 201 | 8 | dependencies, storage, throttle, uneven hosts | 1: r1 | 15 | 29.2 | 33.4 | -13% | 21% |
| 201 | 8 | dependencies, storage, throttle, uneven hosts | 2: r3 | 10 | 27.9 | 31.8 | -12% | 12% |
| 202 | 6 | uneven hosts | 1: r4 | 14 | 20.3 | 20.3 | +0% | 0% |
| 202 | 6 | uneven hosts | 2: r3 | 11 | 20.3 | 20.3 | +0% | 0% |
| 203 | 9 | dependencies, uneven hosts | 1: r1 | 27 | 38.9 | 37.4 | +4% | 2% |
| 203 | 9 | dependencies, uneven hosts | 2: r4 | 33 | 37.6 | 37.4 | +0% | 1% |
| 204 | 8 | dependencies, storage, uneven hosts | 1: r4 | 21 | 14.5 | 42.3 | -66% | 52% |
| 204 | 8 | dependencies, storage, uneven hosts | 2: r1-h1 | 14 | 32.3 | 31.5 | +3% | 14% |
| 205 | 6 | dependencies | 1: r4 | 14 | 16.6 | 15.9 | +5% | 3% |
| 205 | 6 | dependencies | 2: r2-h1 | 17 | 16.7 | 16.0 | +4% | 3% |
| 206 | 8 | dependencies, storage | 1: r1 | 5 | 19.1 | 18.8 | +2% | 1% |
| 206 | 8 | dependencies, storage | 2: r4 | 17 | 19.2 | 34.4 | -44% | 31% |
| 207 | 5 | uneven hosts, long lease | 1: r2 | 6 | 19.4 | 19.4 | +0% | 2% |
| 207 | 5 | uneven hosts, long lease | 2: r3 | 15 | 20.0 | 21.1 | -5% | 2% |
| 208 | 11 | dependencies, throttle, long lease | 1: r3 | 21 | 35.9 | 35.5 | +1% | 0% |
| 208 | 11 | dependencies, throttle, long lease | 2: r4 | 28 | 36.9 | 39.0 | -6% | 5% |
| 209 | 5 | storage, uneven hosts | 1: r1 | 6 | 12.4 | 38.1 | -67% | 56% |
| 209 | 5 | storage, uneven hosts | 2: r4-h1 | 7 | 40.8 | 39.6 | +3% | 22% |
| 210 | 7 | dependencies, long lease | 1: r4 | 14 | 21.4 | 21.4 | +0% | 0% |
| 210 | 7 | dependencies, long lease | 2: r1-h1 | 17 | 21.5 | 21.5 | +0% | 0% |
| 301 | 80 | dependencies, long lease | 1: r4 | 160 | 41.8 | 40.5 | +3% | 3% |
| 301 | 80 | dependencies, long lease | 2: r3 | 216 | 42.7 | 41.6 | +3% | 2% |

## What remains wrong

**The first recovery that saturates a storage** is underestimated by 43% to 71%, in 9 losses of the three rounds. A stand-in's first start reads nothing, so the state holds no evidence of either the load or the limit.
Seed 206 lost only 5 VMs at first, so its second loss was that recovery. The forecast marks such VMs (`unmeasured_storage_vm_count`) instead of guessing.
A real guest's first boot does read. Recording each boot's requests and bytes, and the storage's highest rate, would bound the time, but an unsaturated storage still shows no limit.

Within one priority, the model lets all boots share the storage, while admission serves them in waves. The last VM's time is right, and the others' are too late.

### A verdict instead of a guess

Those losses were marked, but `status` still said that no VM would miss the objective. The verdict is now `unknown` unless a bound excludes a miss: the best earlier recovery, taken as if it had just saturated the storage.
A storm of clean boots, which read a quarter as much, no longer counts as a measurement, and replaces one only if it was costlier.

Seeds 204, 206 and 209 again, and the unseen 401 to 405, at a load of 50 to 120:

| basis | losses | error of the p99 |
|---|---|---|
| Every VM `measured` | 7 | −9% to +5% |
| `unmeasured_storage`, and it saturated | 5 | −29% to −68% |
| `unmeasured_storage`, and it did not | 4 | 0% to +6% |

So the estimate of a first storm is no better, but every miss is now marked.

### Real guests

`bench/service_failover --failover-count 3`: emulated Debian guests with PostgreSQL and its application, at a load of 55 to 125. Predicted and measured seconds until ready:

| failover | database | application | error of the last VM |
|---|---|---|---|
| 1 | 74.8; 87.2 | 129.4; 165.8 | **−22%** |
| 2 | 86.6; 82.9 | 165.1; 139.4 | +18% |
| 3 | 83.1; 77.2 | 139.7; 121.3 | +15% |

The first knew only clean boots. The rest is the machine's load: the application's boot, which has no crash recovery, took 44 to 78 s.

## Cost

CPU time of the forecast for every host and rack, three runs each, with every VM late:

| version | 80 hosts, 3,200 VMs | 1,000 hosts, 100,000 VMs |
|---|---|---|
| First | 21, 21, 22 ms | 1.85, 1.89, 2.01 s |
| A host enters the launch queues only when needed, also among equal ones | 15, 15, 16 ms | 1.54, 1.68, 1.71 s |
| Priorities are looked up once for the sort | 11, 13, 16 ms | 0.99, 1.01, 1.08 s |
| The headroom, for comparison | 1.4 to 2.1 ms | 0.12 to 0.15 s |

The machine's load differed between the rows, and the rule of seed 106 was added afterwards. The profile is flat.
I had guessed that the forecast would be cheap beside the headroom, and computed both in one task. That would have made the headroom seven times slower, so it has its own cache, and pauses for 30 times its cost.
It still occupies the API's one background thread, so at 100,000 VMs a dry run can wait 1 s for it.

## Not done

The model has not been compared with Ceph, or with a storm of QEMU guests. A VM that has only booted cleanly counts as measured.
