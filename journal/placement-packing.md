# Packing in a shortage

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
recovery at 99% full now takes 20 ms of CPU for 3,200 VMs, against 1.5 ms when spreading succeeds. That is over the
10 ms target; we prefer it to leaving VMs down.

The other large gain was in [the placement before the failure](placement-spreading.md).

## What is still missed

docs/placement.md has the table, on seeds that were not used for tuning. The lowest class misses 99.5% in 6 of 16
cells, five of them with both resources equally scarce. Our guess that this was only a loose bound was wrong: for one
fleet CBC found a packing with 62 VMs of that class where the planner placed 28. The planner had left a VM of 64 GiB
and 16 vCPUs on a host that was short of vCPUs. Correcting that takes an exchange of one VM for about ten, and the
search only shifts one or swaps one for one.

## Fences that arrive one by one

A rack's leases expire at different times. The planner packs the VMs of silent and revoked hosts together with the
queued ones, and starts only the queued. Two additions were needed:

- A heuristic need not find the same tight packing again once part of it has started. So if spreading fails, the
  planner waits for the remaining fences, for at most a quarter of the lease, and packs once.
- In a lab run past the blackout limit, the checker found a VM of priority 500 started in room that a queued VM of
  priority 700 fitted. The room was kept for unfenced VMs of still higher priority, and the small VM fitted beside it.
  A VM now does not start on a host where a queued VM of higher priority would fit if no room were kept.

## What the property tests found

Random requests, faults and reports on six hosts, with every planned action required to be accepted by the state:

- One plan stopped a dependency and started its dependent.
- Anti-affinity was not symmetric for members of an affinity group, so the state refused a planned start.
- With preemption, a dependent was reserved and requeued in alternate plans while a victim was stopping.
- With preemption, a VM with `initial_hosts` and an older VM each blocked the other.
- Affinity groups were split by a partial drain, by a stale "misplaced" mark, and, in 3 of 9,000 seeds, by
  an aborted migration or a rule set during a move. The state now checks a group whenever its moves have ended.

After these fixes 24,000 seeds passed.
