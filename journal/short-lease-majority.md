# The majority's side of the short lease

## Problem

Survivors waited 45.5 s for a silent host's lease. [The short lease](../docs/internals/short-lease.md) ends after 11.5 s, if the leader has marked the host's slots. The voters and the leader had to add nothing to that time, also across an election, and to keep every tolerance.

## Decisions

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where the holder gets the send time | From the grant behind the deadline | A second majority watermark. A voter that already grants a shorter `lease_ms` does not advance the deadline, so a lagging host would have frozen while it was being granted. |
| Grant times in the grant record | A new record version | A section after the record of 0.6.0, bound to its checksum. A new version would have discarded the expiries at the upgrade, and postponed a fence by a lease. |
| Renewals every 0.5 s | Only on enabled hosts | The whole cluster, if any host has a delay. Hosts must agree on the slots of aggregated rounds, and the stall threshold is four intervals. All-to-all traffic at 80 hosts doubles, to the 632 datagrams a second of an 8 s lease. |
| When a host is unreachable | After a quarter of the lease, 11.25 s | After half the delay. At a delay of 4.5 s the plan would have placed VMs on other silent hosts, and kept no capacity for theirs. It also admits `host confirm-off` after 5 s. |
| Silence reports | As suspicions | A table of their own. The leader counted every kind of observation as a suspicion, and would have revoked a frozen host without a mark. |
| Who sends a slot request | The leader, and a fixed backup | Any host, through one message, also if it is the leader. The executor changes after each failed or slow probe. That covers a witness, a limited datastore and a leader that alone has lost its storage. |
| The grace after a slow probe | 25 s | 5 s, the least for which `spec/short_timeline.pml` holds. |
| `host confirm-off` | Hold the request until the slots are marked | Revoke at once, and mark the revoked host afterwards. That needs no waiting request, and also covers a reboot. |

The fence proof is one function over two fields, the expiry and the grant time, so voter changes and conditional reports are handled once.

## Measurements

The lab, with 12 hosts, 48 VMs, two shards in `audit` mode and the default delay, on a machine with a load of 30 to 110. One run each; seconds from the fault.

| Fault | Revoke | Last first write |
|---|---|---|
| A host loses power | 10.95 | 11.92 |
| The leader's rack loses power | 10.86 | 11.84 |
| The same, with aggregated rounds | 11.59 | 11.64 |
| The leader's rack is cut from the cluster and the storage | 10.90 | 11.90 |
| The leader's site is cut, with a witness | 10.64 | 11.62 |
| A host loses power, and reboots after 3 s | 3.36 | 11.95 |
| A host loses power, and `host confirm-off` follows after 5.6 s | 5.61 | 11.98 |
| The same command for a cut-off host that has won its slot | 5.61 | 45.42 |
| A host loses power, and the leader has no storage | 10.80 | 11.79 |
| The leader's rack loses power, and all storage stalls for 15 s | 20.05 | 20.11 |
| The leader's rack loses power, with `failover_delay_ms=4500` | 5.32 | 8.57 |

The lab's watchdog has the default device's stop budget, so the short lease of the last row is 8.25 s. A 1 s device was not run. The last renewal precedes a fault by 0 to 0.5 s, which explains the spread; everything after the fence time takes under 30 ms.

Seven tolerated faults restarted no VM: total silence of the leader's rack for 9.9 s and of all hosts for 20 s, 33 s without the cluster network, 30 s without the daemon, 25 s without storage, and delays of 5 s with 30% loss or 1.5 s including the storage. A power loss 5 s after each was recovered in 11.55 to 12.01 s.

In virtual time (`qfence-lease-bench --failover-delay 10000`), the last fence after the crash of a quarter of the hosts comes after 12.00 s at 80 hosts, and after 12.04 s at 240 with aggregated rounds. The crash of every collector candidate gives the same times.

## What failed

- With aggregated rounds the fence came after 12.27 s. The voters had just reported the silence, and their rate limit delayed the report of their grants by 0.25 s. A revocation now lowers that limit to 50 ms.
- The first choice of a delegate sampled all hosts, and could select the one that had just failed. That cost 0.5 s in a unit test.
- We first sent only samples from a host that was frozen on the short lease, to bound the backlog of a network that holds packets. That missed hosts which had won their slot. An isolated host now broadcasts once a second, as without a delay. We did not measure the backlog.

## What stands in the way

The short lease and the fence margin are 12.0 s. On the block service nothing else is left. Ceph's fence begins at the Revoke, 1 s earlier, and only its excess over that second counts; with aggregated rounds all of it does.
