# A bulk restart and its preview

**Problem.** The preview of a restart simulates all stops as simultaneous, while the planner acted on each stop as it arrived. If a pending size needed room,
other VMs moved, or were preempted, than the operator had confirmed.

**Measure.** `RestartPreviewTest` draws clusters of 6 hosts and 20 VMs, of which 2 to 5 restart, most with a new size. It delivers the hosts' reports one at a time in 8 random orders,
and compares each outcome with the preview. The table counts the clusters with a mismatch in some order.

| Design | Without preemption | With preemption |
|---|---|---|
| 0.6.0 (the final test, which also compares the moves of the restarted VMs) | 436 of 1,000 | 516 of 1,000 |
| One barrier: nothing is placed until all stops have ended; migrations beyond the limits are queued; claims bind | 8 of 300 | 10 of 300 |
| Rounds: no new decision until the previous round's migrations and starts have ended, but a VM starts on its claim at once | 3 of 300 | 3 of 300 |
| A VM that shrinks also gives up a contested host | 0 of 1,000 | 1 of 1,000 |
| A round stays open while a victim is queued (chosen) | 0 of 1,000 | 0 of 1,000 |

**Not built.** The request could carry the previewed victims, as a limit for the planner. The greedy search can then fail within that set in another order, which leaves a VM queued
or needs a fallback to unnamed victims. It also needs replicated state with a lifetime. Rounds need none: a VM's history already has the revision of its stop.

**Wrong guesses.**
- That one barrier suffices. Only a running VM can migrate, so the time at which a start is confirmed changes the next choice.
- That the model covered everything. Its clock stood still, and a real cluster then swapped two VMs of equal priority, because the queue ordered them by the ends of their stops.
  Their position now dates from the beginning of the stop, and the test advances the clock.

**Cost.** A resized VM that cannot keep its host waits for the slowest shutdown of its request. VMs of unchanged size, and all VMs of a host that can hold their growth, restart as before.
A failure, an urgent evacuation or a newly queued VM ends the wait, and so does a silent host or an overdue stop. The preview may then be wrong, so the page and `--wait` name the displaced VMs.
A new leader has no claims, and waits for the end of the round.
