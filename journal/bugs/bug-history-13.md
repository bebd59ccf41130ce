# history-13: a VM started against a new anti-affinity rule

- **Found by:** a model tester.
- **How it showed:** A waiting or relocating VM started beside a pinned peer of lower priority.
- **Cause:** Its reservation outranked the running peer, which could not leave.
- **Fix:** At feature version 2, VMs without a reservation are reconciled first, so the reservation is released.
  A first version also ranked a misplaced VM above a reservation. `PersistencePropertyTest` showed that an unchanged inventory
  then took a restarting VM's host away.
- **Test:** `InterruptedMoveTest.ReservationYieldsToARunningPeerOfANewRule`.
