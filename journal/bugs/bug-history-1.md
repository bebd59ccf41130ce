# history-1, history-5: a move ignored a pending resize

- **Found by:** a model tester.
- **How it showed:** A relocation of a resized VM ended on another host than the named one. A drain stopped two resized VMs, of
  which only one had a destination.
- **Cause:** The destination was checked and reserved for the running size, and the stop dropped a reservation that was too small.
  The planner also used the running size for each VM with `live_migration`, even if the move restarted it.
- **Fix:** At feature version 2, a relocation is checked and reserved for the latest definition, including its huge pages and
  devices. Each later change of the VM checks that reservation again. The planner asks whether the move is live.
- **Test:** `InterruptedMoveTest`; `PlannerPropertyTest` showed the planner's part.
