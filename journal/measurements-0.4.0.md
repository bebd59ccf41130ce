# Measurements up to 0.4.0

The manual of 0.4.0 held these runs. All used stand-in VMs and the lab's timer, and "current" means 0.4.0. They show what each earlier
change gained, and are the baseline for [log-simplification.md](log-simplification.md). [The manual](../docs/performance.md) has today's figures.

When one rack of an 80-host cluster is cut off, with the leader and 800 of 3,200 VMs, 99% of those VMs
write again within **one lease plus 0.56 s** of their host's last renewal, in the median run. With 1,000
hosts it is one lease plus 0.83 s. The 0.5 s fence margin is part of both.

## Method

```sh
./run bench                                    # every benchmark, at 80 hosts
./run bench recovery --hosts 1000 --repeats 3  # --help lists the others
```

Unless stated otherwise, each figure is from the lab on an otherwise idle
virtual machine with 32 AMD EPYC cores and one disk. All hosts, VMs and the block service share that
machine. The lease is 8 s, storage is in `audit` mode, and each benchmark draws a fresh seed. At 1,000
hosts, the daemons and VMs run at a lower CPU priority than the network, the block service and the
watchdogs. A run counts only if P1 to P5 hold, and a recovery only if no healthy host is fenced.

A figure with a range is a median. Every run on that machine at these commits passed its checks, and
none is omitted. Later code ran mostly [under heavy CPU steal](#under-cpu-steal), with worse results.

| benchmarks | commit | runs |
|---|---|---|
| `requests`, `recovery` and `recovery-load` at 80 hosts | `0245c9d` | 5 |
| The same at 1,000 hosts | `583ad8a` | 3 |
| `planning`, and `idle` at 80 hosts | `2038621` | 3 |
| All others, and the plot | `2038621` | 1 |

- **Overhead** is the time from the fault to a VM's first write under its new epoch, minus the lease.
- **Overhead from the last renewal** counts from the last renewal that the host completed instead. The
  plain overhead is lower by the age of that renewal at the fault, normally up to 0.5 s.
- **The launch floor** is the time to launch as many stand-in VMs with no cluster, with the same number of
  block-service shards. Each run measures its own. The target of twice that floor is for the 800-VM rack;
  the tables also apply it to 1,000 hosts and under load.
- **Request latency** counts from the scheduled time of an open-loop client, through all hosts. A
  refusal for a conflict, such as relocating a disabled VM, counts as an answer.
- **Peak RSS** includes the registration of all VMs. **Final RSS** is read after 15 idle seconds. Both
  are the sum of the daemon and the watchdog.

## Targets

| 80 hosts, 3,200 VMs | target | result | |
|---|---|---|---|
| Overhead after losing a quarter, p99 | 0.75 s | 0.40 s (0.19 to 0.56) | met |
| The same, max | 1.5 s | 0.41 s (0.19 to 0.56) | met |
| Overhead from the last renewal, p99 | 0.75 s | 0.56 s (0.56 to 1.06 †) | **missed in 1 of 5** |
| End of the margin to the last VM's first write | twice the launch floor | 59 ms (57 to 562 †): 1.4 times the floor (1.4 to 13 †) | **missed in 1 of 5** |
| Blackout of all hosts: 6 s at an 8 s lease, 38 s at 45 s | no fence | none | met |
| One-way delay of 1.5 s, 8 s lease | no fence | none | met |
| One-way delay of 5 s with 30% loss, 45 s lease | no fence | none | met |
| Planning the recovery | 10 ms | 1.1 ms (1.1 to 1.5) | met |
| Idle CPU, median and busiest host, 45 s lease | 1% | 0.26% (0.26 to 0.27), 0.47% in all three runs | met |
| The same, 8 s lease | 1% | 0.44% (0.43 to 0.45), 0.66% (0.65 to 0.67) | met |
| Peak RSS, median and busiest host | 32 MiB | 23, 26 MiB in all three runs | met |
| Final RSS, median and busiest host | 32 MiB | at most 23, 25 MiB | met |
| Requests at 500/s, p99 | 25 ms | 14 ms (14 to 15) | met |
| Requests at 5,000/s | sustained | all answered; p99 32 ms (28 to 37) | met |

| 1,000 hosts, 12,000 VMs | target | result | |
|---|---|---|---|
| The lab is ready | 120 s | 30 s (27 to 31) | met |
| Overhead after losing a quarter, p99 | 2 s | 0.68 s (0.52 to 0.78) | met |
| Overhead from the last renewal, p99 | 2 s | 0.83 s (0.79 to 1.06 †) | met |
| End of the margin to the last VM's first write | twice the launch floor | 341 ms (292 to 570 †): 2.6 times the floor (2.2 to 4.6 †) | **missed** |
| Blackout of all hosts: 6 s at an 8 s lease, 38 s at 45 s | no fence | none | met |
| One-way delay of 5 s with 30% loss, 45 s lease | no fence | none | met |
| Planning the recovery, with 40,000 VMs | 200 ms | 18 ms (17 to 20) | met |
| Idle CPU, median and busiest host, 45 s lease | 2% | 0.18%, 1.18% (1.33% in the plot's run) | met |
| The same, 8 s lease | 2% | 0.30%, 1.45% | met |
| Peak RSS, median and busiest host | 96 MiB | 29, 45 MiB | met |
| Final RSS, median and busiest host | 96 MiB | 29, 38 MiB | met |
| Requests at 500/s, p99 | 250 ms | 154 ms (150 to 155); all answered | met |

| Other recoveries | overhead, p99 | from the last renewal | margin to the last VM | ratio to the launch floor |
|---|---|---|---|---|
| 80 hosts, 50 clients polling the status and the VM list | 0.27 s | 0.56 s | 65 ms | 1.7: met |
| 80 hosts, 5,000 requests/s | 0.36 s (0.11 to 0.54) | 0.56 s (0.56 to 1.06 †) | 66 ms (64 to 563 †) | 1.6 (1.6 to 15 †): **missed in 1 of 5** |
| 250 hosts, no load | 0.41 s | 0.56 s | 62 ms | 1.6: met |
| 1,000 hosts, 500 requests/s | 0.69 s (0.58 to 0.78) | 0.86 s (0.81 to 0.89) | 368 ms (319 to 402) | 2.7 (2.5 to 3.1): **missed** |

† In this one run, the fence proof came about one renewal later than in the others: 0.5 s at 80 hosts and
0.27 s at 1,000. That matches a cut between a renewal and its answers,
after which the voters must wait for a grant that the host never received, but these runs were not traced.
Counted from the fault, they took no longer than the median run did from its last renewal.

## Stages of a recovery

Each figure is the p99, in ms, of that stage's share of a VM's critical path, as the median of the
runs without load. Different VMs are slowest in different stages, so the columns sum to more than the overhead.

| stage | 80 hosts | floor | 1,000 hosts | floor | the floor is |
|---|---|---|---|---|---|
| Election, revocation | 0 | 0 | 0 | 0 | Both end before the lease does. |
| Fence margin and proof | 515 | 500 | 535 | 500 | The margin. |
| Commit | 7 | 3 | 6 | 4 | One message to each voter, and a majority of concurrent fsyncs. |
| Planning after the fence | 1 | 0 | 7 | 0 | It can precede the commit. |
| Fan-out and launch queue | 35 | 0.3 | 207 | 3 | One message to each host. |
| Process launch | 31 | 1.4 | 188 | 1.3 | One stand-in VM on an idle machine. |
| Disk open | 14 | 0.14 | 73 | 0.15 | One fsync. |
| First write | 12 | 0.01 | 62 | 0.01 | Three messages. |
| End of the margin to the last VM | 59 | 41 | 341 | 130 | The launch floor. |

At 1,000 hosts, 750 surviving daemons share the 32 cores that launch the 3,000 VMs.

## Against earlier versions

Each pair of versions ran alternately, each with its own lab. Times are in ms. A row counts as faster only
if the ranges do not overlap. CPU steal is the mean number of virtual CPUs that waited for the hypervisor.

| 80 hosts, five runs each | `baseline` tag | current | faster |
|---|---|---|---|
| Requests at 500/s, p99 | 427 (367 to 564) | 14 (14 to 15) | yes |
| Requests at 5,000/s, p99 | 1,190 (898 to 1,320) | 32 (28 to 37) | yes |
| Commit stage of a recovery, p99 | 31 (26 to 48) | 7 (3 to 8) | yes |
| Overhead, p99 | 429 (334 to 499) | 405 (186 to 556) | not established |
| Overhead from the last renewal, p99 | 579 (548 to 587) | 558 (556 to 1,060 †) | not established |
| The same at 5,000 requests/s | 776 (750 to 2,188) | 565 (562 to 1,060 †) | not established |
| End of the margin to the last VM | 84 (55 to 97) | 59 (57 to 562 †) | not established |
| The same at 5,000 requests/s | 309 (273 to 1,773) | 66 (64 to 563 †) | not established |
| CPU steal | 0.15 (0.02 to 0.53) | 0.03 (0.01 to 0.17) | |

**These runs do not establish a faster recovery as a whole.** Under load, only the run marked † overlaps
the baseline's range. Without load, the baseline's best run was the fastest of all. The baseline's lab has
4 shards, and its load client opens connections during the measurement.

| 1,000 hosts, three runs each | 0.3.0 | current | faster |
|---|---|---|---|
| Requests at 500/s, p50 | 131 (116 to 138) | 94 (91 to 98) | yes |
| The same, p99 | 263 (214 to 291) | 154 (150 to 155) | yes |
| Overhead from the last renewal, p99 | 791 and 1,078 † | 835 (785 to 1,061 †) | not established |
| The same at 500 requests/s | 1,167 and 1,423 | 859 (811 to 894) | yes |
| End of the margin to the last VM | 294 and 609 † | 341 (292 to 570 †) | not established |
| The same at 500 requests/s | 862 and 1,637 | 368 (319 to 402) | yes |
| CPU steal | 0.12 (0.06 to 0.61) | 0.05 (0.03 to 0.30) | |

0.3.0 completed only two runs of each recovery. In the turn with the most steal, its recovery under load
exceeded a 200 s timeout, and the next lab then lacked the process ids to start. The lab's own CPU
priorities at 1,000 hosts also differ between these versions. The comparison includes that change, so not
all of the gain can be credited to the product.

## Under CPU steal

One further run of each benchmark, at commit `e79451f`, had far more steal than the runs above. That commit adds
small changes to the leader's data layout, round-trip estimates and report retries. Steal is the likely cause
of these results, but the runs do not separate it from those changes.

| benchmark | 80 hosts | steal | 1,000 hosts | steal |
|---|---|---|---|---|
| Requests, p99 | 16 ms at 500/s; 42 ms at 5,000/s | 0.5 | **no result**: a watchdog ended with SIGKILL, cause unknown | 6.1 |
| Recovery: overhead p99; margin to the last VM | 0.27 s; 73 ms (1.3 times the floor) | 0.4 | 0.92 s; 615 ms (**3.7** times) | 3.3 |
| The same under load | 0.35 s; 184 ms (**3.3** times) | 1.4 | **8.1 s**; 10.1 s (**54** times) | 6.7 |

P1 to P5 held in the five benchmarks that completed, and no recovery fenced a healthy host.

Three more runs of 1,000 hosts at `8b0a609` also passed their checks. At a steal of 2.8, requests had a p99 of **4.8 s**, and
35% were shed or unanswered. The overhead p99 was 1.51 s under load (steal 0.7) and 0.81 s without (steal 0.4). The current
code no longer has that change to the data layout. One run of it (`4128a13`) at a steal of 0.02 answered all requests, with a
p99 of 152 ms.

## Cost against cluster size

![Idle CPU and peak RSS of a host, from 20 to 1,000 hosts](images/scaling.svg)

`./run plot scaling` measures [the data](images/scaling.csv) and draws the plot. A host runs 40 VMs up
to 80 hosts, and 12 above. Leases compares the two renewal modes under faults.

## Other HA managers

These figures were not measured here. They are from pve-ha-manager's test logs and the vendors' and
third parties' documentation, at default settings.

| | fault to restart | tolerated blackout |
|---|---|---|
| qfence, 45 s lease | about 46 s | 38 s; about 26 s with a watchdog device |
| Proxmox VE | 123 s; 181 s if its manager failed | under 60 s |
| vSphere HA, which relies on storage locks | 18 s; 35 s if its primary failed | unlimited while storage works |

## What breaks first at 10,000 hosts

This is extrapolation; nothing above 1,000 hosts has run. Rack relays reduce the leader's streams and
payload copies to about one per rack, and collectors rotate. These limits remain:

1. **The leader's node thread.** Relays forward Raft messages but do not merge them, so the leader still
   builds and reads one for each voter in each round. The busiest idle host would use about 12% of a
   core, and a request, 0.09 s in the median at 1,000 hosts, would take about a second.
2. **Lease rounds.** A collector sends every voter one byte for each host: 100 MB a round, within
   625 ms, and no longer one datagram for each voter. Rotation over at most 64 candidates divides the
   average cost, but not that burst.
3. **The direct paths.** Under loss or delay, followers bypass their relays, so the leader would need up
   to 10,000 TLS streams. Without a working collector, every host renews with all voters.
4. **Replicas.** Every host would store 400,000 VMs, over 200 MiB, and apply every change to them.

## Separate machines

Virtual machines with real partitions, delays and power loss, run as in
separate machines, with an 8 s lease, `audit` storage and operator load. Their
traffic passed through user-space tunnels on the hosts' own cores, and their processors differ by up
to a factor of two. A fault took up to 1 s to apply; downtime counts from its beginning. P1 to P5
held in each run, by both checkers.

80 hosts on 80 one-core machines, with 3,200 VMs (`scenarios/rack-partition.toml`, commit `bb3f110`,
one run). No other host was fenced.

| Fault | VMs recovered | Downtime p50 | p99 | max |
|---|---|---|---|---|
| A rack is cut off | 785 | 8.6 s | 8.7 s | 8.7 s |
| A rack loses power | 1,013 | 8.3 s | 8.4 s | 8.4 s |
| All hosts lose power; three racks return after 8 s | 3,072 | 17.9 s | 18.1 s | 18.2 s |

1,000 hosts on 25 eight-core machines, one rack on each, with 40,000 VMs that write a tenth as often as
usual (`scenarios/machines-1000-hosts.toml`), under 500 requests/s. The values are from runs at `12fc719`,
`028f92d` and `0245c9d`. The first run's evidence ends before the last fault, and its idle cost was not measured.
No other host was fenced.

| | target | result |
|---|---|---|
| Overhead p99 when 240 hosts, the leader among them, are cut off | 2 s | 1.50, 1.21 and 1.35 s |
| Overhead p99 when 240 hosts lose power | 2 s | 1.57, 1.68 and 1.41 s |
| From the cut to a new leader | | 2.1, 2.7 and 2.6 s |
| 240 hosts with empty disks start, catch up and rejoin | | 9.4, 9.1 and 10.6 s |
| Downtime p99 when no majority exists for 10 s, and all hosts fence themselves | | 14.9 and 14.1 s |
| Acknowledged requests in the 30 s before the first fault, p99 | 250 ms | 112, 99 and 108 ms |
| Idle RSS of the daemon alone: a typical host; the leader | 96 MiB | 40 MiB; 53 and 49 MiB |
| The largest such RSS after all these faults | 96 MiB | 72, 68 and 71 MiB |
| That daemon's peak during them | | 107, 128 and 130 MiB |

Idle, a typical daemon and its watchdog use 0.55% of a core there. The leader's use 1.98, 2.00 and 2.08%, so it
is **at or just above the target** of 2% (three further runs at `b0c02bc`).

## Tolerated blackouts and delays

![Hosts fenced against blackout length and delay](images/tolerance.svg)

Each point is one lab run of commit `f2882d3` with 80 hosts and 3,200 VMs ([data](images/tolerance.csv)); the dashed lines are the figures above. Every run held all five promises, also past the limit. The machine had 32 cores and ran nothing but these labs. All hosts renew at the same moments, so a blackout that is up to one renewal and one retry interval past the limit may fence none, some or all, depending on its phase.

    ./run plot tolerance --output journal/images --jobs 3     # about 8 minutes

| Limit on an unloaded network | All-to-all | 8 s lease | 45 s lease |
|---|---|---|---|
| Blackout | lease - stop budget - renewal interval - retry interval | 6.37 s | 38.75 s |
| One-way delay | (lease - stop budget - renewal interval) / 2 | 3.25 s | 19.5 s |

Aggregated rounds, the default above 100 voters, cross the network four times instead of twice. They tolerate the same blackouts, and half the delay. In one run with 1,000 hosts on that machine, 500 of the 1,001 voters did not return from a 6 s blackout, every collector candidate among them. The other hosts renewed within 0.4 s.

Past the limit, every affected host stops its VMs, stays up and rejoins when the network returns. Each VM then starts once; there is no second wave of fences.

## Recovery during congestion

A recovery needs two commits and two rounds of reports, so each second of one-way delay adds several seconds. Each figure is one run of commit `c313167` with 80 hosts, in which the leader's rack lost power. The 32-core machine ran only these labs, two at once.

| Congestion on all links | Lease | p99 downtime | Other hosts fenced |
|---|---|---|---|
| Queues of 300 ms | 8 s | 11 s | 0 |
| Queues of 300 ms, and 700 ms with 5% loss on one rack | 8 s | 13 s | 0 |
| 1.5 s delay | 8 s | 28 s | 0 |
| 5 s delay and 30% loss | 45 s | 84 s | 0 |

TCP barely moves at 30% loss, so the log then travels in datagrams; see `datagram_fallback` in the configuration. That path repeats at most 32 KiB of unacknowledged entries. The placements of one rack of 800 VMs fit; a much larger recovery waits for TCP.

## Congestion tests

`tests/system/test_congestion.py` runs these on 80 hosts and 3,200 VMs, or on fewer if the machine is small.

| Scenario | Expected result |
|---|---|
| 6 s blackouts of a host, the leader, a rack and, three times, all hosts; 38 s of all hosts | No VM stops. |
| 1.5 s delay; migrations that fill the links of the leader, a host or a rack, with queues of 300 ms to 2 s | No VM stops. |
| Partitions in which no host reaches all others | No fence; requests and VM starts work in every rack. |
| 800 VMs boot during a request flood | No fence. |
| The leader's rack dies on saturated links, and under 5 s delay with 30% loss | Its VMs run again within 2 minutes, during the congestion; no other fence. |
| A send-only and a receive-only host | Both are fenced after one lease; no other fence. |
| A 9 s blackout at an 8 s lease | Each host is fenced once, and each VM restarts once. |

`tests/unit/lease/tolerance_test.cc` repeats the blackouts at 40 renewal phases in virtual time, in both renewal modes and at both leases. `last_resort_test.cc` ends them with a bare majority that contains no collector.

## Results of the independent checker

The campaign ran on 32 cores, several labs at once, in `audit` mode apart from one run with the default
settings. The separate machines had real power loss, and were checked with
`--clock-tolerance-ms 100`.

| Commit | Run | Result |
|---|---|---|
| `8b0a609` | Nine runs of random faults under load, with 80 hosts and 3,200 VMs: 906 faults, 115 replaced disks, 836 fences, 151,546 acknowledged requests, 10.9 million writes | Everything held. The longest outage was 89 s, at the default lease. |
| `8b0a609` | 127 of the campaign's 156 runs (`--seed 8117`), including those | 126 passed. In the other, P1 to P5 held, but a restarted witness did not vote. `4128a13` fixes that; only that scenario was repeated. |
| `4fb73b5` | All 156 runs (`--seed 8117`): 1,952 faults, up to 200 hosts | 155 passed. In the other, a minority answered one request as unknown instead of refusing it. `8b0a609` fixes that. |
| `0245c9d` | 1,000 hosts and 40,000 VMs on separate machines: 5 faults, 240 empty disks, 1,480 fences | Everything held. |
| `bb3f110` | 80 separate machines: 3 faults, 120 fences | Everything held. |

## Simulator seeds

The tests run 2,000 seeds. A million take about 17 core-hours. At commit `0245c9d`, all 1,008,000 seeds from
90,000,000 passed. About 84% of the seeds have three to five hosts, and 0.1% have 80.

The simulator prints how many seeds reached each marked branch. A selection:

| Branch | Seeds |
|---|---|
| A fence waits for the leases of an earlier configuration | 643 |
| A voter with a newer log vetoes a cold start | 7,166 |
| A watchdog is armed while it has no lease | 7,110 |
| Revocations are withheld because most hosts are slow | 9,799 |
| Too few usable disks remain; only safety is checked | 12,364 |
| A restarted daemon refuses a stored, unapplied revocation | 21,583 |
| The operator accepts a bare majority | 23,007 |
| Frozen VMs resume | 69,677 |
| A grant for a daemon's previous run arrives | 92,510 |
| A rack relay is replaced | 176,848 |
| The timer resets a host | 179,812 |

No seed reached a migration timeout, a VM's error state, or the state's refusal of a stale plan
action or of a `Revoke` or `Fenced` while disarmed.

## Time of each command

Wall time in ms: the median of five runs on an 80-host lab, on a 32-core virtual machine that was also
compiling. Of the 40,000 VMs, 3,200 run and the rest are queued. A command's time includes the start of the
process and the TLS handshake.

    PYTHONPATH=lab QFENCE_BIN_DIRECTORY=$PWD/build/bin python3 bench/time_cli.py

| command | 3,200 VMs | 40,000 VMs |
|---|---|---|
| `status` | 43 (slowest 52) | 54 (slowest 89) |
| `host list`, `vm list --host`, `vm explain`, `events`, `audit`, `vm disable` | 43-56 | 40-53 |
| `plan --fail RACK` | 55 | 58 |
| `vm list` | 78 | 566 |
| `vm relocate --wait` | 186 | 190 |
| `vm export` | 104 | 581 |
| `vm validate` of that export | 97 | 1,039 (slowest 1,400) |
| `vm apply` of that export | 174 | 1,707 |
| `vm apply` of new VMs from CSV, one run | 149 | 907 for 33,600 VMs |
| The web page's read of the status, on an open connection | 10 (slowest 18) | 12 (slowest 36) |
| Its reads of the hosts, the recovery, the events and 20 VMs, each | 2-6 | 2-6 |

At 1,000 hosts and 40,000 VMs, with two racks failing, the web page kept headless Chromium's main thread 7% busy, and its longest
task took 76 ms (shared, loaded 32-core machine).
