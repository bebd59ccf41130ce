# known-B4: a rack that fails in two waves leaves VMs queued (open)

- **Found by:** A model's reading. A model tester reproduced it on real processes, and that script still shows it after the placement fixes.
- **How it showed:** The cluster was filled until admission control refused more, and one rack's hosts failed in two waves. VMs stayed queued, although `plan` had called the loss survivable.
- **Cause:** From reading: the later wave is planned without the solution for the whole rack.
- **Attempt:** Only to reproduce it, which failed. The recovery benchmark, changed to drop the hints after each wave (seeds 1001 to 1030, 74% full), made 120 rack
  losses. 54 left a queue, and none of those had been called survivable.
- **Fix:** None was attempted yet.
- **Test:** None in the repository.
