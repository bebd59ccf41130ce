# Returns after several drains, and a failure during a drain

**Returns.** A plain `undrain` erased `Vm::drained_from`, so `undrain --restore` after a rolling update of 5 hosts left 47 of 50 VMs displaced, and succeeded. Now none is.

| Option | Result |
|---|---|
| One remembered home for each VM | Rejected: a VM that an old drain had moved would never return after a later drain of its new host. |
| A list of the hosts that it left (chosen) | A restore takes the oldest entry among the named hosts. A new drain of a host that has VMs erases that host from all lists, so a second rolling update returns to its own start. |

The CLI used to list the returning VMs before it sent the request. With the list, that can name the wrong host, so the response now has them.

**A failure during a drain.** 684 VMs stayed queued beside 20 draining hosts, because a drain excluded its hosts from the first moment.

| Option | Result |
|---|---|
| Let the planner use draining hosts as a last resort, without state | Rejected: a VM usually waits on its reservation for the I/O drain, and the state and the next plan both refuse a reservation on a drained host. |
| A replicated `is_drain_suspended` (chosen) | Every check agrees. The planner first fills the other hosts, then plans once more as if all unfinished drains were suspended, and suspends those that get a VM. That precedes migrations and preemption. |

Only the unit tests' model has run the suspension. The 80-host case was not repeated.
