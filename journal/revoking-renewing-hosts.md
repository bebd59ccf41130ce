# When a host that renews its lease is revoked

## Problem

In 0.4.0 the leader's only remedy for an unconfirmed start or stop was to revoke the host. Reviews showed what that costs:

- One guest whose NBD server accepts and never answers stopped the guests of two of five hosts within 150 s. The fence
  requeued the guest without counting a failure, so the hang moved to the next host.
- Lowering `shutdown_timeout_ms` revoked a host: the leader timed the stop by the new value, the supervisor by the old.
- Eight hung launches held all launch slots, and VMs of a working block service shard waited 130 to 200 s.
- A hung libvirtd received VMs, which timed out there six times: 193 s of downtime.
- An NFSv4 lock of a dead host used up `max_restart`.

The root: the leader could not tell "the host's daemon does nothing" from "the daemon works, and one VM hangs".

## Decision

The agent owns every timeout of an instance, and says when one has passed (`InstancePhase::kOverdue`). The leader's timer now
measures only the absence of any answer. Every path that revokes a host which renews:

| path | 0.4.0 | now | why |
|---|---|---|---|
| A start hangs | after 55 s | never | The hang follows the VM. Even on an empty host, a reset only moves it. |
| The stop of a disabled or removed VM hangs | after 55 s | never | A reset recovers nothing. |
| A migration's target hangs while the source runs | after 55 s | never | No VM is down. |
| A guest outlasts a changed shutdown timeout | after 15 s | never | The agent kills it at the current value. |
| Enabled VMs with a destination survive SIGKILL | one sufficed | only if they outnumber the host's healthy VMs | Then the reset is the only way to recover more than it stops: a host that lost its NFS link. |
| The daemon does not apply the log, or answers nothing, while an enabled VM waits for it | after 15 s | the same | The fault is the host's own and moves nowhere. Nobody knows whether the VM started, so only a fence keeps P3. |
| The watchdog abandoned the incarnation | at once | the same | Its VMs are already gone. |
| `host remove`, `host confirm-off` | on request | the same | The first needs an empty host, the second a silent one. |

The two automatic cases share a rate limit: in 10 minutes max(2, hosts / 20) hosts, or a third of the hosts if they have no
healthy VM, so that a rack without storage still hands over. A counter on the leader would restart at each election, so the limit
is computed from the fence records in the state. Before feature version 1 no agent reports `kOverdue`, so a hung stop stays pinned.

A hung main loop used to be found only by the sixth row. Now the daemon replaces itself with `execv` after 12 s, before that row
applies. Exiting was the alternative; without a service manager it costs the host's VMs. The monitor counts unanswered rounds, so
that SIGSTOP of the whole process is no hang, and it logs first, so that a blocked journal restarts nothing.

## Options that were rejected, without being built

- Charge the revocation to the VM, and put it in `error` at the second: still 80 healthy VMs for one bad disk.
- Count a launch timeout as the VM's failure: a 16-minute storage outage then ends with VMs in `error` after the storage is back.
  The cause of a timeout is unknown, so it is never counted; each attempt already takes 30 s.
- Send the new shutdown timeout to the supervisor: two timers again, and a running 0.4.0 supervisor could not take it. With the
  agent's kill, a shorter timeout also works for those; a longer one does not.
- A launch slot for each datastore. A launch without progress uses no core, so it simply gives up its slot after 3 s.

## Evidence

The simulator drew a hang for each operation, never for a VM, and had no check that healthy VMs keep running. With
`local_fault_run.cc` and each fix reverted by a local edit, from seed 1:

| edit | first failing seed | message |
|---|---|---|
| `find_hosts_with_hung_stops` also returns the host of an overdue start | 24 | `cascade: a hung start stopped healthy VM vm1` |
| `holds_launch_slot` always returns true | 4 | `P3: hung launches block vm5` |
| `is_kill_due` uses the 30 s of the launch, and ignores `force` | 12 | `cascade: a kill before the shutdown timeout stopped vm1` |

Without the edits, seeds 1 to 2,000 passed. The delayed batch of `running` reports (75 to 60 ms in the lab, by an earlier
measurement) was deleted in the same change, without a new measurement.
