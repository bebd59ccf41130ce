# placement-24, placement-25: a short silence stopped healthy VMs elsewhere

- **Found by:** A model tester.
- **How it showed:** A reboot's live handover became cold restarts, and capacity that was kept for a silent host caused a
  preemption.
- **Cause:** The planner stopped VMs as if the silence were final.
- **Fix:** A live handover waits, within its 15 minutes, for a silent or lagging destination. A preemption behind the VMs of a
  silent host waits for its return or revocation.
- **Cost:** Such a preemption can be up to one lease later.
- **Test:** `LiveHandoverAwaitsASilentDestination`, `CapacityKeptForASilentHostCausesNoPreemption`.
