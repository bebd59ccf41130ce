# Spreading or best fit

This describes 0.4.0. The load measure remains; [placement-solver.md](placement-solver.md) has what changed.

**Problem.** P3 promises a restart "if capacity exists". Where VMs ran before a failure decides how much of
the free capacity is usable after it, and how many starts queue up on one host.

All figures come from `qfence-planning-bench`: 80 hosts of five shapes, 3,200 heavy-tailed VMs, one of four
racks lost. "Full" is the survivors' utilization if every VM ran.

## Result

`strategies --seed 101 --fleets 10`, means. Each strategy both fills the cluster and recovers the rack. "Best
fit" is best fit decreasing with no search; the planner spreads, and packs tightly only if that fails.

| full | strategy | most VMs on a host | most starts on a host | left queued |
|---|---|---|---|---|
| 60% | planner | 65 | 17 | 0 |
| 60% | best fit | 122 | 43 | 0 |
| 90% | planner | 69 | 31 | 0 |
| 90% | best fit | 103 | 59 | 0 |
| 95% | planner | 68 | 37 | 0.2 |
| 95% | best fit | 111 | 50 | 19.5 |
| 99% | planner | 68 | 56 | 9.9 |
| 99% | best fit | 109 | 41 | 206.4 |

We expected best fit to win on packing and lose on concentration. It lost on both. With two resources, filling a
host exhausts one and strands the other. The first version, which minimized the summed remainder, left 612 VMs
queued at only 90% full; the one in the table matches the VM's proportions to the host's free resources.

## Which spreading

The first version chose the host with the lowest dominant utilization. In one fleet at 97% it left 3,264 GiB and
1,158 vCPUs unused while a VM of 2 GiB and 1 vCPU fitted nowhere: some hosts had run out of memory and the others
of vCPUs. No recovery search can repair that.

So we weighted a host's two utilizations by the VM's share of each resource, under a p-norm. The table counts VMs
left queued over 108 fleets at 95% to 99%, with the same recovery search:

| load measure | weight of one start | lowest priority | higher priorities |
|---|---|---|---|
| dominant utilization | 0.02 | 3,305 | 73 |
| p = 1 | 0.005 | 2,528 | 40 |
| p = 2 | 0.005 | 2,190 | 41 |
| p = 4 | 0.02 | 2,438 | 43 |
| **p = 4** | **0.005** | 2,114 | 11 |
| p = 8 | 0.005 | 2,288 | 11 |

## Capacity for large VMs

| hosts that keep capacity for the largest VM | lowest priority | higher priorities | most starts on a host at 90% |
|---|---|---|---|
| none | 1,746 | 43 | not measured |
| all that have it | 2,114 | 11 | 54 |
| up to a quarter | 2,035 | 18 | not measured |
| **up to half** | 1,891 | 17 | 26 |

Protecting every host behaves like best fit once the cluster is tight: one host loses its protection, takes every
small VM until it is full, and then the next one does. A host launches 8 VMs at a time, so that lengthens the tail of
the recovery. A fixed set of protected hosts keeps most of the gain and halves the worst start count.

The parameters were chosen on seeds 1 to 18. The result table uses other seeds.

## Matching new VMs to hosts

Once the recovery was nearly optimal, its dumps showed the larger loss: memory-rich hosts with 400 GiB and 2 vCPUs free
before the failure. The comparison with a solver cannot see that, because both start from the same state.

A VM's first placement now also counts the capacity that it strands. The value function comes from the relaxation, with
the cluster's present VMs scaled up until they fill the hosts. Means over seeds 1 to 16 (1 to 24 in the first row), with
both resources 99% full:

| stranding cost | queued, irregular sizes | queued, powers of two | most VMs on a host at 60% full |
|---|---|---|---|
| none | 99 | 98 | 64 |
| 10 times the stranded share | 9 | 60 | 77 |
| **that, at most 0.15** | 16 | 43 | 76 |
| that, at most 0.3 | 20 | 75 | 76 |
| 30 times, scaled by the cluster's load to the fourth power | 35 | 62 | 66 |

The cap bounds the imbalance of a lightly loaded cluster. Identical hosts queued nothing either way, so they skip the
cost. On the result table's seeds, the planner's queue at 99% fell from 9.9 to 3.7, and its fullest host has 76 VMs.

## Time at 40,000 VMs

A recovery at 90% full spent 68% of its time in spreading. The scan stopped after 16 hosts without a penalty, so it visited
all 750 once only reserved capacity was left. It now remembers the lowest penalty of the previous VM of that size. That
alone cut the plan from 50 to 18 ms (best of five runs, mean of four fleets).
