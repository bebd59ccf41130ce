# placement-1, placement-4: lower priorities took the capacity of higher ones

- **Found by:** A model tester.
- **How it showed:** After a rack loss, 16 VMs of priority 0 ran and both of priority 1000 stayed queued. With preemption, a VM
  was stopped that could have migrated. A dependent lost its host while room was made for its dependency.
- **Cause:** Migrations that make room got only the capacity that no planned VM used, whatever its priority. A dependent's demand
  was dropped before room was made.
- **Fix:** Each demand may use all capacity that earlier ones leave, and a displaced demand displaces later ones in turn. A VM
  whose host is not fenced yet claims its room without a command. A dependency with a claim counts as placed.
- **Cost:** A lower priority can wait for a migration or a later fence.
- **Test:** `RoomMakingTest`.
