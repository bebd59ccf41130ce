# known-B4: a leader change between waves of fences (not reproduced)

- **Found by:** A model's reading.
- **Suspicion:** A new leader plans the remaining waves without the first solution, so a survivable loss could leave VMs queued.
- **Attempt:** The recovery benchmark, changed to drop the hints after each wave (seeds 1001 to 1030, 74% full), made 120 rack
  losses. 54 left a queue, and none of those had been called survivable. No guard excludes it, so it stays open.
