# known-B6, known-B8: the searches are bounded

- **Found by:** A model's reading and benchmark.
- **How it showed:** At 99% of both resources, 662 VMs were placed of a bound of 673. An odd cycle of 65 rack anti-affinity rules
  is accepted in two racks. So were 236 rules among 47 VMs in five racks, although the manual promised a refusal up to 64 VMs.
- **Cause:** Bin packing and graph coloring are NP-hard, so a search that ends in bounded time misses some instances.
- **Fix:** For rules. Up to 64 connected VMs, they are accepted only with a placement that satisfies them, so no contradiction passes. A local search with
  constraint weights finds that placement, and backtracking tries where it fails. Up to 1,000 VMs, the backtracking refuses what it can refute, which decides two racks.
  An exact solver was not used: none has a useful time bound at 64 VMs, so it would need the same rule. The packing is unchanged; placement-solver.md has the earlier attempts.
- **Failed attempt:** One long local search refused 5 of about 1,000 satisfiable sets. It now restarts.
- **Cost:** Satisfiable rules can be refused, as "appear to contradict". That happened to 1 of 1,350 random sets of up to 2,000 pair rules among 64 VMs. A refusal can take 2 s on the admission thread.
- **What remains:** Contradictions among more than 64 VMs that the backtracking misses, which nothing promises, and the packing.
- **Test:** `LargeRuleSetTest` and `RuleSatisfiabilityTest.ContradictionBeyondTheSearchBudgetIsRefused` failed before. `AcceptsDenseRulesThatAPlacementSatisfies` covers valid rules.
  `KnownPlacementBugTest.ContradictionAmongMoreThan64VmsIsRefused` is expected to fail. The packing benchmark measures the other gap.
