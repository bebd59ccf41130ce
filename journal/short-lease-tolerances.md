# The short lease's tolerances on real storage

## Problem

Four single runs had missed a target, and none had a known cause. Most tolerances had run only in the lab.
All figures below are from three emulated hosts without AppArmor, or from the lab, at a load average of 50 to 130 on 32 cores.

## The misses

| Miss | Cause | Change |
|---|---|---|
| On iSCSI, a host needed 9 s after a stall to regain the short lease | Its report that the datastore was lost was committed just after the stall, and ended the slot writer. A new one started only once the kernel's sessions had logged in again, and needed 3 s. | A lost datastore no longer ends the writer, whose own probes decide. Four stalls before: 3.9, 5.7, 6.8 and 7.3 s. After: see the table below. |
| 10.8 s instead of 7 on Ceph, with a delay of 4.5 s | Not reproduced: the unchanged code took 6.8 s. The leader's first probe did start a new Ceph client, and one probe of over 2 s costs 5 s. With a stopped monitor, that client never connects. | The first session uses the helper's connected client, and marks a slot without a monitor. One run then took 6.7 s. |
| 13.7 s instead of 12.5 in the lab, 5 s after a storage outage of all hosts | Not reproduced. Four runs of 80 hosts took 12.0, 12.1, 12.2 and 12.6 s, the last with the leader as the victim. Each host was on the short lease 1.5 s after the outage. The simulator met 12.5 s in 18 runs. | None. A `Revoke` now names a store that answered its probes late, so a repetition would show whether that was the cause. |
| `fence-without-answer` missed P3 | Not reproduced: the start was issued 6.9 s after the storage's return, and the guest wrote after 25 s. We had suspected the probes' reads of sysfs. The helper used 12% of an emulated core, and `qfenced` 36%. | None. The failed run's launch had timed out under emulation ([testbed-5](bugs/bug-testbed-5.md)). |

## Each tolerance

`longest-silence partial-faults power-loss-after-silence`, one run for each storage. No VM restarted, and only the total silence paused one.
Seconds from the fault's end until the host was on the short lease again:

| Fault of one host | iSCSI with LVM | NFSv4 | Ceph |
|---|---|---|---|
| Total silence for 10 s | 2.4 | 2.2 | 2.3 |
| The cluster network for 33 s | 2.5 | 2.5 | 3.2 |
| `qfenced` stops for 30 s | 2.3 | 2.1 | 2.1 |
| The storage for 25 s | 0.4 | 4.3 | 1.0 |
| 5 s of delay and 30% loss on the cluster network | 2.1 | 2.2 | 2.4 |
| 1.5 s of delay on every network | 2.3 | 2.3 | 2.4 |
| A power loss 5 s after 9 s of silence: the start was issued after | 12.0 | 11.9 | 11.9 |

That one iSCSI run was lucky. In 6 of 10 further outages of 25 s, the VM was restarted: `iscsid`, `multipathd` and the next probe needed up to 9 s to notice the end, and the timeout is 30 s.
A higher default would not have reached stored datastores, so hosts with iSCSI sessions now get 10 s beyond `failure_timeout_ms`. A real loss of the storage is recovered that much later.

## Two failures in a row

In the lab of 80 hosts, the leader lost its power, and then the host on which its VM had just started. The VM had opened its disk on the third host 23.6 s after the first fault, which leaves 96 s.
