# known-B6, known-B8: the searches are bounded (open)

- **Found by:** A model's reading and benchmark.
- **How it showed:** At 99% of both resources, 662 VMs were placed of a bound of 673. An odd cycle of 65 rack anti-affinity rules
  is accepted in two racks.
- **Cause:** Bin packing and graph coloring are NP-hard, so a search that ends in bounded time misses some instances.
- **Fix:** For rules, in part. The search covers 1,000 connected VMs instead of 64, omits those with more domains than peers, and takes the others
  breadth-first, which decides two racks without backtracking. Refusing every undecided rule set would refuse valid ones. The packing is unchanged;
  placement-solver.md has the earlier attempts.
- **Test:** `LargeRuleSetTest` failed before. `KnownPlacementBugTest.ContradictionBeyondTheSearchBudgetIsRefused` is expected to fail. The packing benchmark measures
  the other gap.
