# known-B6, known-B8: the searches are bounded (open)

- **Found by:** A model's reading and benchmark.
- **How it showed:** At 99% of both resources, 662 VMs were placed of a bound of 673. An odd cycle of 65 rack anti-affinity rules
  is accepted in two racks.
- **Cause:** Bin packing and graph coloring are NP-hard, so a search that ends in bounded time misses some instances.
- **Fix:** None, and none was tried in this round; placement-solver.md has the earlier attempts. Refusing every undecided rule set
  would refuse valid large ones.
- **Test:** `KnownPlacementBugTest.ContradictionAmongMoreThan64VmsIsAccepted`, an expected failure. The packing benchmark measures
  the other gap.
