# Where the time goes

The main job is the recovery of the leader's rack. One table follows each big change.

# Before the short lease: ca6f95ab (0.6.0)

One run of each case, on virtual machines whose processors differ by up to a factor of two, and whose network is tunnelled through the same cores.

## A rack of QEMU guests

bench/ceph_rack: 80 two-core hosts, 3,200 boot-sector guests, Ceph on four machines with two OSDs each, and 20 CLI commands a second. The leader's rack
was cut off from everything. Prototypes of `ceph_rack.sample` and `ceph_rack.phases` sampled each machine and made the tables. No run had a second writer or restarted another VM.

**With default settings the last VM wrote after 85.6 s (p50 53.4 s, p99 80.8 s). The limit is 23 s, so this is 3.7 times the limit.**
The limit is the 10 s of silence that must be tolerated, 1.4 s for the storage fence, and 11.4 s for 800 launches that are divided in proportion to each host's measured rate.

| seconds after the fault, for the 60 survivors | half | 90% | last | 8 s lease: half | 90% | last |
|---|---|---|---|---|---|---|
| Leader elected | | | 0.9 | | | 0.7 |
| Lost hosts revoked | 40.2 | 40.2 | 40.2 | 7.0 | 7.0 | 7.0 |
| Their storage fenced | 42.0 | 42.0 | 42.0 | 8.9 | 8.9 | 9.0 |
| First launch requested | 45.5 | 45.5 | 45.6 | 8.4 | 8.7 | 9.0 |
| Last launch requested | 51.6 | 56.2 | 63.8 | 15.2 | 17.1 | 28.4 |
| Last guest's first write | 57.2 | 66.6 | **85.6** | 20.1 | 24.8 | **42.7** |

Up to the 90% mark, the mean host waited for the lease for 68% of the time. The rest was its own launches, or waiting for slower hosts.

| share of a survivor's CPU time, % | QEMU | `qfence-libvirt` | other qfence | libvirtd | tunnel | withheld | idle | disk | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for the lease | 39 | 3.5 | 3.6 | 1.0 | 2 | 9 | 38 | under 0.4 | 102 |
| Its own launches | 63 | 6.9 | 7.3 | 5.5 | 3 | 6 | 2 | under 0.4 | 177 |
| Done, while others launch | 45 | 4.6 | 3.7 | 1.2 | 2 | 5 | 34 | under 0.4 | 123 |

- **The tail is 19 s, and is slower or busier machines with an equal share.** Every host got 13 or 14 starts. The last five had 9 to 35% idle time beforehand,
  and 6 to 20% withheld by their hypervisor. A host's launch rate correlated with its earlier idle time by 0.84, 0.70 and 0.68 in the three runs.
- A script's even split has the same tail: p50 7.3 s, p99 26.7 s, last 31.5 s. So the old "launch floor" is no limit.
- With the 8 s lease, the new leader got 13 starts, sent 2 MB/s, and was among the last five. The storage fence was on the critical path by 0.5 s. No healthy host paused.
- **qfence's own processes take 14% of a core before any launch,** half of it in `qfence-libvirt`. 0.5.0 documented 0.9% without requests, and 0.0% for its supervisors.
- Commands took 0.29 s at p50 and 3.2 s at p99, including the CLI's start; 0.25 and 1.3 s with the 8 s lease.

## The rack also holds a quarter of the OSDs

Defaults; one OSD machine was cut off with the rack. Ceph marked its OSDs down after 24 s, so **all 2,400 healthy guests wrote nothing for 26 s**. Every host
reported the datastore as lost from 15 to 26 s. Starts were issued at 44.9 s, and the last VM wrote at 85.0 s. Commands took 18 s at p99, and one ended as unknown.
142 running guests logged the stage `disk_opened` again.

Ceph's part, on one machine, with one of four in-memory OSDs stopped by SIGSTOP:

| | writes stall for |
|---|---|
| Defaults | 26.3 s |
| `osd_heartbeat_interval=1`, `osd_heartbeat_grace=6` | 10.5 and 11.7 s |
| `ceph osd down` after 3 s | 14.9 s |
| The same with `--definitely-dead`, which is safe only if the OSD is | 4.2 s |

## 2,000 hosts and 99,750 stand-in VMs

50 eight-core machines and three for storage, an 8 s lease, and 500 requests a second. 480 hosts and the leader were cut off; that took up to 1.9 s to apply.
P1 to P5 held, and no other host lost its lease.

| seconds after the fault | half | 90% | last |
|---|---|---|---|
| Leader elected | | | 2.3 |
| `Revoke` proposed; committed | 7.6; 8.8 | 7.6; 8.8 | 7.6; 8.8 |
| `Fenced` proposed; committed | 9.1; 10.2 | 9.1; 10.3 | 9.1; 10.3 |
| Launch requested, by VM | 11.6 | 12.1 | 15.6 |
| A survivor's last first write | 12.0 | 12.3 | **15.7** |
| Rejoined, after the heal | 6.4 | 9.5 | **23.1** |

- The p99 is 13.4 s, against a limit of about 8.8 s: the lease, the margin and 0.3 s for a commit and a launch. **Hosts wait for the leader:** each commit took 1.2 s, and the
  plan needed 1.3 s more to reach them. CPU time was not sampled in that window; at other times the median machine was 19 to 26% busy. The tail is two racks, for an unknown cause.
- Calm requests took 0.10 s at p50 and 0.36 s at p99. As the load began, p99 rose to 6 s, and **the leader was deposed without a fault**.
- A follower used 180 MiB, and the leader 340.

## After the first write

A real database guest reads and writes 416 MB before its first commit. 800 of them are bound by the storage, for 67 s at 5 GB/s,
and high priorities finish no earlier than the rest.

## What follows from it

| finding | kind | decision |
|---|---|---|
| Survivors wait for the lease for 68% of the time | Waiting | Change the coordination first: the short lease. |
| The last host ends 19 s after 90% of them, with an equal share of the starts | Tail | Divide the starts by speed, and withdraw those that have not begun. |
| qfence's own processes take 14% of a core | Computing | Profile the supervisors. |
| 800 boots move 330 GB, in no order of priority | Storage | Admit boots by priority. |
| At 2,000 hosts a commit takes 1.2 s | Waiting | Profile the leader, after the above. |

# After the short lease

**The question for separate machines:** does the leader's rack start within 13 s on Ceph, where 800 clients must be blocklisted between the revocation and the starts, and does
any busy two-core host pause or lose its VMs without a fault, now that a freeze follows 5 s of silence? One machine cannot run 3,200 QEMU guests, and the block service needs no fence.

**The second question:** do the division by speed and the withdrawal of starts bring real launches on uneven machines within 1.3 times their limit, in runs that alternate with 0.6.0?
And does a rack that also held OSDs start within 7 s of the stall's end, once no two replicas share a machine?

## Method

bench/ceph_rack as above, on two sets of machines; compare only within a set. The watchdog is the lab's, with `--waive-storage-filter`. The leader's rack was cut off from everything,
which took about 0.9 s to apply, and times count from its beginning. Each run founded a new cluster. The launches' limit divides the starts in proportion to each host's launch rate
in that run. It therefore includes qfence's own CPU time: libvirt alone was not measured in the same runs, and would give a limit that is about a tenth lower.

## Every run, in order

| set | version | revoked | storage fenced | starts issued | first write p50 | p99 | last | launches | their limit | ratio |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Short lease alone | 11.3 | 13.3 | 13.3 | 20.6 | 42.3 | **over 65** | over 52 | 10.4 | over 5 |
| 2 | With starts by speed | 11.2 | 12.3 | 12.3 | 18.6 | 23.6 | 24.1 | 11.8 | 10.7 | 1.11 |
| 2 | 0.6.0 | | 43.6 | 45.6 | 53.2 | 70.1 | 77.2 | 31.6 | 10.7 | 2.95 |
| 2 | And cheaper supervisors | 11.1 | 12.6 | 12.6 | 19.0 | 24.0 | 24.5 | 11.9 | 10.7 | 1.11 |
| 2 | 0.6.0 | | | 45.1 | 53.1 | 68.2 | 69.4 | 24.3 | 11.1 | 2.19 |
| 2 | The same as the fourth | 11.5 | 12.3 | 12.5 | 19.1 | 24.0 | 25.0 | 13.1 | 11.2 | 1.17 |
| 2 | 0.6.0 | | | 45.7 | 53.5 | 65.6 | 66.8 | 21.1 | 11.0 | 1.92 |
| 2 | The same as the fourth | 11.7 | 12.5 | 12.6 | 19.6 | 25.7 | 27.8 | 15.3 | 12.6 | 1.21 |

No run had a second writer, a write after a deadline or a restart of another VM, and no survivor paused. In the first run the recording ended while two VMs of one host were still starting,
so its report failed. That host lost 43% of its time to its hypervisor. The last three runs of the new version predate the changes for several hung hosts in [slow-hosts.md](slow-hosts.md).

**The last VM writes after 24.5 to 27.8 s, against a limit of 22.1 to 24.0 s** (10 s of tolerated silence, 1.4 s for the fence, and the launches' limit): 1.11 to 1.16 times the limit. 0.6.0 took 66.8 to 77.2 s.

| each change by itself | gain |
|---|---|
| The short lease | 32 to 33 s for every VM |
| Starts by speed, the launch window and withdrawals | 9 to 20 s for the last VM, and 1.3 s at p50. 62 to 97 starts were withdrawn. |
| Cheaper supervisors | From 6.0 to 2.2% of a core before the fault, and from 14 to 6% during the launches. **No measurable gain in time:** the runs differ by more. |
| Sending the blocklist commands sooner | The fence took 2.0 s in set 1, and 0.8 to 1.5 s in set 2. The machines differ too. |

## The table

The fourth run. Seconds after the fault, for the 60 survivors:

| | half | 90% | last |
|---|---|---|---|
| Lost hosts revoked | 11.1 | 11.1 | 11.1 |
| Their storage fenced | 12.6 | 12.6 | 12.6 |
| First launch requested | 12.6 | 12.6 | 12.7 |
| Last launch requested | 21.3 | 21.9 | 22.3 |
| Last guest's first write | 23.4 | 24.0 | **24.5** |

| share of a survivor's CPU time, % | QEMU | `qfence-libvirt` | other qfence | libvirtd | tunnel | withheld | idle | disk | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for the lease and the fence | 27 | 1.1 | 3.0 | 0.6 | 2 | 8 | 52 | under 0.4 | 130 |
| Its own launches | 63 | 3.0 | 7.0 | 4.8 | 3 | 6 | 5 | under 0.4 | 210 |

- Up to the 90% mark, a host waits for 52% of the time, and computes for nearly all of the rest.
- **The tail is 0.5 s** (0.4 to 2.1 s in the four runs). The last hosts are ordinary ones with 12 to 21 starts, and the new leader, which sends 2.5 MB/s and got 3 to 5.
- Commands took 0.08 to 0.17 s at p50, and 0.9 to 4.8 s at p99 (0.6.0: 10 to 18 s). In two runs a command took 36 and 39 s; 0.6.0 had 47 s. The cause was not examined.

## The rack also holds a quarter of the OSDs

| | set 1 | set 2 |
|---|---|---|
| Replicas | On any three OSDs | On three machines |
| Healthy guests write again, p99 | 26.4 s; about 350 never | 26.9 s |
| Revoked | 40.5 s | 32.0 s |
| Starts issued | 45.9 s | **33.7 s**, the stall's end + 6.8 s |
| Last first write | Half had not by 99 s | 47.9 s |

The first run was our mistake: a tenth of the placement groups had two replicas on the lost machine, and stayed inactive. It still found a weakness. The leader probes a rack's slots in one request,
which any one inactive object fails, so all 20 hosts fell back to the long lease. That is a known issue. In both runs, guests whose write hung polled their disk, and took all idle CPU time.
About 1,800 running guests logged the stage `disk_opened` again in set 2, although none restarted.

## What stands between this and the limit

- **The wait.** 11.1 s until the revocation are the tolerated 10 s, the renewal's phase and one retry. The fence is bound by the Ceph monitors' 1 s proposal interval:
  an idle monitor proposes 50 ms after the first command, so most of 800 commands wait for the second proposal. A harmless commit just before the revocation could align them; that was not tried.
- **The launches** are 63% QEMU under emulation, including the 40 guests that already run. All of qfence is 10%, so removing it would gain about 1.2 s. `qfenced` and `qfence-rbd` are the larger part, and were not profiled during launches.
- **The boots** of real guests are now the largest phase, and nothing admits them by priority yet.

## Transient faults

`./run bench fault-mix`: seven hosts fall silent on both networks at once, for different times. A VM boots in 30 s. One run of each; seconds without a write:

| silent for | 3 s | 6 s | 9 s | 15 s | 30 s | 60 s | good | total |
|---|---|---|---|---|---|---|---|---|
| `failover_delay_ms=10000` | 3.1 | 6.1 | 9.2 | 42.0 | 42.0 | 41.9 | 42.0 | 186 |
| 0, as in 0.6.0 | 3.0 | 6.1 | 9.1 | 15.1 | 30.1 | 75.4 | 75.4 | 214 |

The short lease saves 33 s for each failure that outlasts the long lease, and loses up to 31 s for one between 11 and 42 s. The mix is assumed: it wins unless silences of about 15 s are more frequent than lasting failures.

# After boot admission, the disk records and the QMP proxy

**The third question for separate machines:** does boot admission find the capacity of a real Ceph cluster without tuning? Its latency is spread over many OSDs, and its clients and servers cannot
share one machine's cores without the hosts becoming the bottleneck. Half the hosts and a quarter of the VMs answer that.

**The fourth:** do the labels, the claims and the proxy lengthen a rack's recovery, and how do the launches compare with libvirt alone in the same run, with minimal and with realistic XML?

## Method

bench/ceph_rack as above, on one new set of 85 machines, with the storage filter waived. Times count from the beginning of the cut. The cut took 0.4 to 1.5 s to reach every machine,
judged by the last old write, and that delay is in every figure. The first two runs of 0.7.0 have the proxy, the labels and boot admission; the third also has the later fixes of disks.
libvirt alone launched 800 further guests on the survivors before each of them, and its limit divides the starts in proportion to each host's rate.

## Every run, in order

| XML, VMs | version | cut complete | revoked | starts issued | first write p50 | p99 | last | launches | libvirt alone | ratio | qfence's own rates | ratio |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Minimal, 3,200 | 0.7.0 | 1.5 | 12.4 | 13.6 | 17.2 | 20.1 | 20.5 | 6.9 | 8.7 | 0.79 | 6.0 | 1.15 |
| | 0.6.0 | | | 46.1 | | | over 82 | | | | | |
| | 0.7.0 | 1.3 | 12.4 | 13.6 | 16.8 | 19.6 | 19.7 | 6.2 | 8.6 | 0.72 | 5.4 | 1.15 |
| | 0.6.0 | 0.5 | 40.9 | 46.0 | 52.1 | 73.0 | 78.6 | 33.7 | | | 9.7 | 3.5 |
| Realistic, 1,600 | 0.7.0 | 0.6 | 11.3 | 12.3 | 15.3 | 16.9 | 17.3 | 5.0 | 4.6 | 1.08 | 3.8 | 1.32 |
| | 0.6.0 | 0.4 | | 45.2 | 49.6 | 65.6 | 67.2 | 22.0 | | | 4.9 | 4.5 |
| Minimal, 3,200 | 0.6.0 | 0.4 | 40.3 | 45.5 | 52.9 | 68.7 | 69.9 | 24.4 | | | 10.2 | 2.4 |
| | 0.7.0 | 0.4 | 11.4 | 12.9 | 16.4 | 19.0 | 19.9 | 7.5 | 7.5 | 1.00 | 5.9 | 1.27 |

The record of the writes in the first run of 0.6.0 was lost, because our script compressed it too early; by its events, 17 VMs were still not running after 82 s.
No other run had a second writer, a write after a deadline or a restart of another VM, and no survivor paused. Realistic XML ran with half the VMs, to fit the hosts' 8 GiB.

**The last VM writes after 19.7 to 20.5 s, against a limit of 16.8 to 17.4 s** (10 s of tolerated silence, 1.4 s for the fence, and the launches at qfence's own rates): 1.15 to 1.18 times the limit.
With libvirt alone as the launches' limit, it is 0.99 to 1.05 times. **In two of three runs the starts came after 13.6 s,** which misses 13 s; from the completed cut they took 12.1 to 12.5 s.

libvirt alone is no longer a floor: the proxy answers its 400 queries of the CPU model. That is probably most of the gain from 11 to 6 s at qfence's own rates, since it halves a launch's CPU time on one machine
([qmp-proxy.md](qmp-proxy.md)), and 0.6.0 still has 10 s on these machines. No run isolated it, or the cost of the labels. A cold start of 3,200 VMs, which commits each claim, took 44 to 45 s (0.6.0: 47 to 53 s), and 90 s once, just after the images were created.

## The table

The last run. Seconds after the fault, for the 60 survivors:

| | half | 90% | last |
|---|---|---|---|
| Lost hosts revoked | 11.4 | 11.4 | 11.4 |
| Their storage fenced | 12.8 | 12.9 | 12.9 |
| First launch requested | 12.8 | 13.0 | 13.0 |
| Last launch requested | 17.2 | 17.6 | 18.5 |
| Last guest's first write | 18.6 | 19.0 | **19.9** |

| share of a survivor's CPU time, % | QEMU | `qfence-libvirt` | other qfence | libvirtd | tunnel | withheld | idle | disk | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for the lease and the fence | 26 | under 0.4 | 2.9 | under 0.4 | 2 | 2 | 62 | under 0.4 | 133 |
| Its own launches | 57 | 5.0 | 10.2 | 3.4 | 4 | 4 | 6 | under 0.4 | 283 |

- Up to the 90% mark, a host waits for 67% of the time, and computes for nearly all of the rest.
- **The tail is 0.9 s** (0.2 and 0.4 s in the other runs). The last host lost 48% of its time to its hypervisor, and got only 2 starts; the one before it had 15.
- Commands took 0.08 to 0.22 s at p50, and 0.6, 1.1 and 10.3 s at p99 (0.6.0: 8.6 and 11.5 s).

## What stands between this and the limit

- **The wait is again the largest phase.** The Ceph fence ended 0.1 to 0.8 s after the lease for most hosts in all three runs, probably because most blocklist commands wait for the monitors' second proposal.
- **qfence is 15% of the launches,** or about 1 s. `qfenced` and `qfence-rbd` are two thirds of that, and have not been profiled during launches.
- **The boots:** [boot-admission.md](boot-admission.md) has the storms on Ceph.

# After cheaper probes

**The fifth question for separate machines:** what do `qfenced` and `qfence-rbd` compute on a host among 80, when idle, under 20 commands a second and during the launches? Four hosts on one machine lack the
log's traffic, and the lab's 80 have no libvirt or Ceph.

**The sixth:** do 2,000 hosts recover a quarter of themselves within 2 s of the short lease, without an election under load? One machine holds at most 1,000, and then measures its own saturation.

[idle-supervisors.md](idle-supervisors.md#what-remains-on-a-host-among-80) answers the fifth, and [two-thousand-hosts.md](two-thousand-hosts.md) the sixth.

## The rack again

bench/ceph_rack as above, with the filter waived, on two further sets of machines. 0.6.0 did not run on them. Both cuts took 0.3 s to apply.

| code | revoked | starts issued | first write p50 | p99 | last | launches | libvirt alone | ratio | qfence's own rates | ratio |
|---|---|---|---|---|---|---|---|---|---|---|
| Resident probes, and inspections without librbd; `perf` ran on a third of the survivors | 11.1 | 12.3 | 16.4 | 19.8 | 21.0 | 9.0 | | | 7.2 | 1.25 |
| Also stored summaries, sweeps, and the changes for 2,000 hosts | 11.1 | 12.4 | 15.8 | 18.5 | 18.7 | 6.4 | 8.4 | 0.76 | 5.8 | 1.10 |

Neither had a second writer, a write after a deadline or a restart of another VM. **The starts took the same time after a completed cut as before,** so the two earlier runs missed 13 s because their cuts were slow.
The machines differ by more than these changes could gain.

The second run's limit is 17.2 s, so it needed 1.09 times that. Seconds after the fault, for the 60 survivors:

| | half | 90% | last |
|---|---|---|---|
| Lost hosts revoked | 11.1 | 11.1 | 11.1 |
| Their storage fenced | 12.4 | 12.4 | 12.4 |
| First launch requested | 12.4 | 12.4 | 12.5 |
| Last launch requested | 16.8 | 17.3 | 17.7 |
| Last guest's first write | 18.3 | 18.5 | **18.7** |

| share of a survivor's CPU time, % | QEMU | `qfence-libvirt` | other qfence | libvirtd | tunnel | withheld | idle | disk | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for the lease and the fence | 36 | under 0.4 | 2.7 | under 0.4 | 2 | 8 | 47 | under 0.4 | 123 |
| Its own launches | 58 | 4.9 | 7.8 | 3.5 | 4 | 8 | 7 | under 0.4 | 230 |

- Up to the 90% mark, a host waits for 67% of the time, and computes for nearly all of the rest.
- The tail is 0.2 s, and its hosts are ordinary ones with 9 to 17 starts. In the first run it was 1.2 s: two hosts that lost 29 and 43% of their time to their hypervisor.
- Commands took 0.10 and 0.12 s at p50, and 0.9 and 1.8 s at p99.

## What stands between this and the limit

We stop here for the rack. Of the 1.5 s above the limit, 1 s is the wait: the renewal's phase, one retry, and Ceph's [second proposal](slot-stores.md#the-fence), which ends 0.4 s after the lease.
The rest is the launches' imbalance. qfence's 13% of the launches has [a flat profile](idle-supervisors.md#what-remains-on-a-host-among-80). The [boots](boot-admission.md#on-ceph-again) are further from their limit.
