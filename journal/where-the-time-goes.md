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
