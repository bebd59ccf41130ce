# Refused drains, rolls, and the stop of all VMs

**Problem.** A second rack's drain was accepted while the first was out, and its shutdown left 1,143 VMs queued. Three more faults of 0.6.0 were reproduced in the lab:

| Case | 0.6.0 | Now | Change |
|---|---|---|---|
| Drain of 32 VMs that cannot migrate, `max_starts_per_cluster=2`, 3 s boots | all stop at once; 63 s down | 2 at once; 3.3 s down | `StopGate` |
| Drain of one of four hosts, 69% full | "no capacity" | every VM migrates | a drain's demand may use the `Defragmenter`, but not the `Preemptor` |
| Three hosts shut down 3 s apart | the last guest gets no ACPI request | it gets one | `HostShutdown` |

Each is one run, at a load average of about 70 on 32 cores.

The first two changes together made the planner loop in a seeded property test: a migration made room, the throttle held the stop, and a rebalancing moved the VM back. A rebalancing now waits while a stop is held.
A reboot's stops are not held: its host is needed down, and may be on a battery.

## The check of a drain

It is one of the leader's admission checks, so two concurrent drains see each other. It compares the planner's outcome with and without the drain, so a VM that was stuck before refuses nothing.
Settling both states cost 0.13 s of CPU time for a rack of 20 hosts and 3,200 VMs, but 6.7 s for 250 of 1,000 hosts and 50,000 VMs, near a request's timeout. It now accepts after one plan if that has a host for every VM: 0.3 s for those 250 hosts, and 0.04 s instead of 0.63 for one.
A drain that needs room, or one beside a queued VM, still takes the slow path: 1.3 s for one host of that cluster after a rack's loss. Ignoring the migration limits there gained nothing (1.6 s). A rack on that path was not timed.

## Where a roll lives

| Option | Result |
|---|---|
| A state file beside the CLI | Rejected: no other machine can resume, and nothing excludes a second roll. |
| The leader runs the roll and the command | Rejected: the hosts would need the operator's credentials, and would reboot under their own command. |
| A record in the state, advanced by a runner (chosen) | A step and its drain are one entry, and name the runner. |
| That, with a lease for the runner | Rejected: its renewals would evict the audit trail, and a killed CLI's commands keep running anyway. `--resume` replaces the runner instead. |

The command is not stored: a resumption would otherwise run one admin's text on another's machine.

A stop first left the batch drained, as a script would. A recovery may need that capacity, so a stop during a drain now undrains it, and a serviced batch returns before the roll stops.
The first version remembered one revision for a batch's reboots. A tester showed that a repeated command then counted the earlier reboot, and two of three voters went down together. Each host now has its own.

## How a stop of all VMs is remembered

| Option | Result |
|---|---|
| Disable them, and keep a list | Rejected: `vm export` and `vm apply` would store or undo the stop. |
| Leave them queued | Rejected: alerts and `status` would report a shortage. |
| Enabled and stopped, with their own cause (chosen) | It needs no new field, and a backup keeps it. |

Tests then found three ways to lose a VM's start: a VM without HA whose aborted migration failed, one whose host was fenced after `start-vms`, and additions that admission control accepted into the stopped VMs' capacity.

## A roll of 80 hosts

`bench/rolling_maintenance.py` ran once: 80 hosts and a witness, 3,200 stand-in VMs, default settings, `--by rack --reboot`, at a load average of 109 on 32 cores.
The 600 `dev` VMs cannot migrate, and got 5 requests a second. A host of the last rack crashed as the second rack's drain began. The run preceded [the scheduling by link](migration-scheduling.md), so 4 returns ran at once.

| Rack | Drain | Command to back in service | Return |
|---|---|---|---|
| 1 | 7 s | 46 s | 66 s |
| 2 | 11 s until the stop; 10 s after the resumption | 46 s | 70 s |
| 3 | 8 s | 47 s | 69 s |
| 4 | 7 s | 47 s | 115 s, which includes the lab's shutdown and checks |

The roll stopped 11 s after the crash, at the revocation. The resumption waited 34 s, until the restarted host had joined. In all it took under 586 s and 5,181 migrations.
Of the 2,600 VMs that can migrate, 34 were restarted by the fence, and no other stopped. 34 ended on another host than before. The lab's checker found no violation.

A stand-in migrates in 0.3 s and the lab reboots at once, so these times say little about real guests: the dry run estimated 8.7 hours for their memory at those limits, and that estimate was not compared with real migrations.
The 46 s are the long lease, which a rebooted host waits out before it joins again.
