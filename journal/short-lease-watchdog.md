# The watchdog's side of the short lease

A lost host's VMs waited 45 s, because one number was both the tolerated silence and the wait for a dead host. The short lease separates them. These decisions were left open by its model.

## One formula for the freeze

The freeze is due at the earlier of two times: the long deadline less the long stop budget, and the logged deadline less the short one. On the long lease the logged deadline stays ahead, so the first decides, as before.
Without a failover delay both are equal. The time at which undrained guests are blocked has the same form. We considered a separate state machine for each lease, and dropped it: a win during a freeze or a stop would have had to translate timers between them.

The watchdog advances its deadline every 0.5 s, which is the row rate of timely renewals. It also wins its slot while it stops VMs. Otherwise SIGTERM would give QEMU 8 s to exit before a reset, where it had about 40 s.

## The delay stays in the policy of an ineligible host

The first interface cleared the delay to make a host ineligible. The watchdog then logs the 45 s deadline, which may never move earlier, so the next generation would wait 33.5 s after each hold or change of storage.
Empty slots now express ineligibility, and the deadline stays near. In the lab, a generation began 2.2 to 2.3 s after each of three partitions ended.

## Creating a slot

The first rule was "never while a generation is in force". That is too weak. After a win the log still enables the generation, so a slot that was lost and created again would be open for its mark, while the host runs on the long lease.
A slot is now created only once the newest generation's `Disable` is committed.

## Passing the filter

| option | result |
|---|---|
| A socket mark | librados opens its own sockets. |
| A separate user id | It could not read root's keyring. |
| Exempting the watchdog's cgroup | That includes the drivers and anything that they start. |
| A cgroup below the watchdog's | Chosen. The child joins it before its execve, so it precedes every socket. The BPF program is unchanged, which matters because a pinned one outlives an upgrade. |

`test_watchdog_device.py` runs it with Linux's filter: the writer connects and wins while the guest's connection stays blocked.

## The seal's time

With the long lease's rule, half of the stop budget for draining, a host on the short lease had 1.25 s to seal its filter before a reset. [Seals have taken](resuming-after-stalls.md) up to 0.55 s under load, and emulated hosts [have missed 1.25 s](device-stop-budget.md).
A host that freezes on the short lease has just failed to write its slots for 2.75 s, so waiting for a drain gains little. It now blocks after 0.25 s, which leaves 2.25 s; the long lease leaves 2.5 s. The longer drain remains if blocking would kill a guest.

## Hosts without a filter

The lab's hosts share one kernel, so their QEMU guests have no filter, and keep the long lease. `qfence-lab-watchdog --waive-storage-filter` permits the short lease there, to measure a recovery with real guests.
A stall then kills each guest that cannot drain, so such a run says nothing about tolerances.

## Idle cost

Five lab hosts with four VMs each, for 75 s, one run each on a loaded machine: a watchdog used 0.06 to 0.07% of a core without slots, and 0.09 to 0.10% with them. We did not try to reduce that.
