# Packing in a shortage

This describes the solver of 0.4.0, which [placement-solver.md](placement-solver.md) replaced.

**Problem.** The target is 99.5% of what an exact solver places, in each priority class, at 90% to 99% full. Best fit
decreasing followed by ejection chains came close to CBC's bound in the upper three classes, but placed 195 VMs of the
lowest against a bound of 532 (three fleets at 99%). The lowest class gets what the others leave, so it absorbs all waste.

## Search

Lowest-priority VMs placed, summed over 18 fleets at 95% to 99% with the same placement before the failure. Each row
changes one thing in the row above.

| change | placed |
|---|---|
| Ejection chains, with a penalty on each ejected VM | 1,983 |
| The penalty is shared by all VMs of one size | 2,699 |
| The greedy pass matches proportions (cosine) instead of minimizing the remainder | 2,813 |
| Overload search with per-host prices instead of ejection chains | 2,904 |
| 8 times the budget, and 2,000 steps for each insertion instead of 300 | 2,908 |

Penalties on single VMs failed because hundreds of VMs are identical: a chain kept ejecting fresh copies of one size.
The overload search permits a host to be 1 vCPU over for a while, and its prices carry over between insertions. Commit
ca43bc7 has the ejection chains.

Five other greedy scores (the product of the remainders, its square root, and three measures of imbalance) placed 2,704
to 2,820 with ejection chains. We tried the best three with the overload search, and none beat the cosine.

Which VMs of one class are "smallest" depends on the scarce resource, which fragmentation hides. Repeating an
incomplete packing with four other vCPU weights cut the VMs left queued from 2,020 to 1,891 over 108 fleets, for up to
five times the planning time. Twelve repetitions that also varied the greedy score gave 1,893, so we kept four. A
recovery at 99% full then took 20 ms of CPU for 3,200 VMs, over the 10 ms target.

The other large gain was in [the placement before the failure](placement-spreading.md).

## Stranded capacity

With that search the lowest class still missed 99.5% in 6 of 16 cells, five of them with both resources equally scarce.
Our guess that this was only a loose bound was wrong: for one fleet CBC found a packing with 62 VMs of that class where
the planner placed 28. The planner had left a VM of 64 GiB and 16 vCPUs on a host that was short of vCPUs. We expected
to need exchanges of one VM for ten. It was enough not to make that assignment.

If VMs are divisible, they fit exactly if the sum of `min(memory, r * vcpus)` over the VMs is at most that sum over the
hosts, for every ratio `r`. Forty multiplicative-weights steps find the binding ratios (`src/placement/scarcity.h`).
Their weighted sum gives each VM and each host a value, and shows how much an assignment strands.

Lowest-priority VMs placed over the nine hardest cells, seeds 1 to 10, with one attempt for each fleet:

| use of the value | placed |
|---|---|
| It selects and orders the VMs of a class | 13,656 |
| That, and in the search's cost | 13,878 |
| That, and in the greedy choice of host | 14,163 |
| All three | 14,167 |
| All three, with 30 times the weight in the search | 14,185 |

Changes to "all three", each alone:

| change | placed | mean CPU in the slowest cell |
|---|---|---|
| none | 14,167 | 28 ms |
| Five attempts with different vCPU weights | 14,186 | 114 ms |
| 2,000 steps for each insertion | 14,181 | 109 ms |

So the search could shrink. In separate comparisons on a loaded machine, examining 6 destinations in a step instead of
16 cut that cell from 19 to 13 ms, and skipping swaps that do not reduce the overload cut it from 21 to 19 ms. With
both, faster price increases and a stronger preference for full hosts, it took 7 ms and the total was 14,179. Skipping
every VM of higher value than a rejected one, and leaving 0.2% or 1% of the capacity to the search, placed no more.

Two things were lost with the smaller search, and partly restored:

- On 8 hosts, where VMs are nearly as large as hosts, the value misled: one more VM of the third class stayed queued
  over 64 fleets. Small problems, and those in which fragmentation blocks a higher class, still get five attempts, two
  of them without the value.
- On seeds 101 to 110, two large VMs of higher classes needed more than 300 steps. The limit now grows with the VM's
  weight, up to 3,000. That raises the slowest cell to 14 to 18 ms; we prefer it to leaving those VMs down.

Seeds 1001 to 1010 were not used for tuning. On them the cells below 99.5% fell from 4 to 1, the fleets at the bound
rose from 121 to 146 of 160, and the higher classes gained 4 VMs. The remaining cell went from 956/1112 to 954/967: its
bound fell because three more large VMs of the third class run. Among the tuning seeds, 1 to 4 gave 533/536 with both
resources 97% full (before the last change), so cells near the limit depend on the seeds.

## Filling each host exactly

**Problem.** On seeds 1 to 60, with both resources 99% full and irregular sizes, the lowest class got 5,125 of a bound of
5,217, in 13 ms on average (maximum 31). The loss had two parts: stranded capacity, and holes smaller than any VM on hosts
that hold only two or three large ones. No shift or swap closes such a hole. 100 times the budget reached only 5,170.

The replacement places the large VMs first, and then solves a knapsack problem for each host. Times in this section are
CPU times on a heavily loaded machine.

| design | VMs short of the bound |
|---|---|
| **Seeds 1 to 60.** Best fit and the overload search | 92 |
| One knapsack for each host, with the constraints reweighted after each host; the best of 16 settings | 213 |
| Sharper weights (the fourth power of the slack, not the second); the best of 18 settings | 88 |
| The overload search inserts the leftovers; the best of 20 settings | 69 |
| A quota for each size and host, so that the last hosts have a choice of sizes; the best of 12, and dropped | 81 |
| **Seeds 1 to 120.** Instead, empty and refill a few hosts at a time, and rearrange the large VMs under a barrier function | 297 |
| A barrier that is 20 times softer for the large VMs | 36 |
| Final: large VMs by best fit, a second selection, and no multiplicative weights | 17 of 10,954 |

- We expected reweighting after each host to be best. But once the memory-rich hosts are full, every higher ratio has no
  slack, waste in those constraints is unavoidable, and the search accepts real waste along with it.
- Taking the largest VMs first leaves only VMs of 2 GiB for the last hosts. The repair cures that; the quota did not.
- Large VMs need the soft barrier because a few of them can make a slack constraint binding: in one fleet the binding ratio
  moved from 4 to 2.5 GiB for each vCPU, and 20 VMs were lost.
- A large VM that is selected but fits nowhere leaves its capacity unplanned. Selecting again without it cut the gap at 97%
  full from 24 to 5.
- With sizes in powers of two, the prototype was worse than the old search (a gap of 81 against 52), because the relaxation counted
  memory that no VM can use. Free capacity is now rounded down to the sizes' greatest common divisor.
- Skipping an insertion when the hosts' remaining value is too small was wrong, since a rearrangement recovers stranded
  value. The valid test subtracts the admitted VMs' values from the initial ones.
- A fallback to best fit after a bad filling changed 1 of 240 fleets at 105% and 115% full for the better, so we left it out.

Seeds 50001 to 50050 were not used for tuning. With the same fleets and the same bound, both resources scarce:

| sizes, full | before | after |
|---|---|---|
| irregular, 97% | 6,992/7,008, and one VM of the third class short | 6,945/6,947 |
| irregular, 99% | 3,761/3,801 | 3,796/3,801 |
| powers of two, 99% | 4,225/4,258 | 4,230/4,258 |

**Is the bound tight?** For irregular sizes, yes: with 33 times the budget the filling came within 9 of 10,954. For powers
of two it was not, because CBC's cuts missed some unusable remainders. After rounding the hosts' memory down in the integer
program, the bound of seeds 1 to 120 fell from 11,171 to 11,131, against 11,127 placed.

**Where it is not better.** At 115% full with irregular sizes it beats the old search on 44 of 80 fleets and loses on 11,
once by 22 VMs of the second class. With memory sizes that are arbitrary numbers of MiB and one resource 99% full, it wins on
2 of 30 fleets and loses on 5, by one or two VMs. Commit f79cca3 has the old search.

## Fences that arrive one by one

A rack's leases expire at different times. The planner packs the VMs of silent and revoked hosts together with the
queued ones, and starts only the queued. Two additions were needed:

- A heuristic need not find the same tight packing again once part of it has started. So if spreading fails, the
  planner waits for the remaining fences, for at most a quarter of the lease, and packs once.
- In a lab run past the blackout limit, the checker found a VM of priority 500 started in capacity that a queued VM of
  priority 700 fitted. The capacity was kept for unfenced VMs of still higher priority, and the small VM fitted beside it.
  A VM now does not start on a host where a queued VM of higher priority would fit if no capacity were kept.

## What the property tests found

Random requests, faults and reports on six hosts, with every planned action required to be accepted by the state:

- One plan stopped a dependency and started its dependent.
- Anti-affinity was not symmetric for members of an affinity group, so the state refused a planned start.
- With preemption, a dependent was reserved and requeued in alternate plans while a victim was stopping.
- With preemption, a VM with `initial_hosts` and an older VM each blocked the other.
- Affinity groups were split by a partial drain, by a stale "misplaced" mark, and, in 3 of 9,000 seeds, by
  an aborted migration or a rule set during a move. The state now checks a group whenever its moves have ended.

After these fixes 24,000 seeds passed.
