# Planning on a copy, and incremental admission

## The problem

The planner ran on the thread that also fences. With rules and a shortage, a rack's plan took 21 s at 40,000 VMs and deposed the leader at 6,400.
At 99,000 VMs on 2,000 hosts it took 76 s. Admission control solved the loss of every host and rack for each request, and permitted 30 a second.

All figures are CPU time on a 32-core machine whose load average was 25 to 140. The same binary varied by a factor of two between runs, so only larger differences mean anything.
The fleet has four rules for each 16 VMs, and one of four `host_spread` rules for every VM (`add_application_rules`).

## The algorithms

A rack's plan at 99,000 VMs, 115% full. The first four changes were measured only together.

| Change | Gain |
|---|---|
| A shared table of penalties with up to 8 excluded domains, instead of a table for each VM with rules. A failed size then also prunes the VMs with rules. | |
| The members of a spread rule are counted once for all subproblems, and a small rule has no array of all hosts | |
| An affinity group's search changes nothing, instead of running on a copy of the reclaimer; it has a budget of its own | |
| A heap for the large VMs' reservations, a partial sort of competitors, 256 hosts for a spread rule, cached victims | 76 s to 2.6 to 3.6 s |
| The start balancer counts its failed exchanges, and has at most 3 million steps | It took 0.7 to 1.4 s of each solution; not timed alone afterwards |
| After the removal of blocked dependents, the solution is repaired, not solved again | 3.3 to 2.3 s; a drain in a shortage at 3,200 VMs, 642 to 255 ms |

The result is 1.1 to 2.3 s at 90%, and 2.3 to 3.7 s at 115%, with the validator's index. **The target of 1 s is missed.** The profile is flat: building the problem has 47% of the samples
of all plans, including those of rebalancings, and hash lookups in `RuleSet` about 10%. A shortage builds the problem at least twice. Dense indexes in `RuleSet`, and removing demands from a built problem, would be next.

## The thread

| Option | Outcome |
|---|---|
| Always a background task | Not built. The starts would follow their fence in a second write, after a thread switch, when the machine is busiest. |
| In the step if an estimate from the state's size permits | Not enough: at 3,200 VMs, a shortage took 48 to 93 ms, and nothing in the state predicts fragmentation. |
| The same, but the attempt ends where a search would begin | Chosen. It gives the same plan or none. |
| Reports and requests wait for every plan | Not built: a shortage plans continually. It remains as the fallback. |

The state already refused an action that overcommits. That is not enough for a stale plan: it would accept a stop after an `undrain`, and a low priority in capacity that a new VM needs.
`PendingPlan` removes those conservatively, and the next plan is then exclusive. So the validation can be simple, and a stream of requests costs at most one plan.
A fence during a long background plan waited for it until [the second round](#a-second-round).

| Longest step of the recovery, 100,000 VMs | ms |
|---|---|
| Chunks of 2,730 commands, all remaining ones validated in each step | 259 to 331 |
| The leader's commit takes over the state of a large entry; chunks of 1,024, only the next one validated | 71 to 115, with the revocation |
| The revocation measured apart (39 to 121) | 47 to 81 |

**50 ms is not reliably met.** The longest steps commit 40 entries with their events, or duplicate records: a chunk in priority order touches the incident record of every failed host.
The revocation is not divided. On the short lease it comes from the slot marker, so dividing only the path that the benchmark uses would have hidden the cost.

`./run bench failover` gave 11.9 s for a host and 11.8 s for the leader's rack at a load average of 55, and 12.6 and 12.5 s at 107. Earlier runs had 12.2 s. It was not alternated with the former program;
a test asserts that the starts are appended in the step of their fence.

## Admission

| Option | Outcome |
|---|---|
| Keep the solver's solution for each loss, and repair it | Not built. The verdict would depend on the history, and could disagree with the status and with a recovery. |
| A bound that holds for any greedy order | Too weak for a rack, since a rack anti-affinity leaves a VM one rack. Used for single hosts. |
| A fast packing as the first stage of the headroom itself, on cached constraints | Chosen. The incremental and the full check are one function, and a recovery that fails follows the packing. |

The packing is repeated for each check; only the evaluation of the VMs is incremental. Racks that were packed, of 16, with rules:

| Full after the loss | 85% | 90% | 93% | 96% |
|---|---|---|---|---|
| The solver | 16 | 16 | 16 | 15 |
| Next fit, my first guess | 15 | 12 | 7 | 4 |
| Most slots, of 4 hosts | 16 | 15 | 15 | 10 |
| Most similar proportions, of 4 | 16 | 16 | 16 | 14 |
| The same, of 8 (chosen) | 16 | 16 | 16 | 15 |

| One check, 3,200 VMs | ms |
|---|---|
| Before | 94 to 134 |
| The faster problem builder | 50 |
| The packing, without a cache | 4.2 to 6.2 |
| With the cache | 2.4 to 2.7 |

In the lab the thread used 0.6 to 1.1 ms for each request, against 31 before. The machine was saturated, so **500 a second with a p99 of 25 ms was not shown**: 16 hosts served 313 a second without admission control,
307 and 315 with it, and 443 with twice the clients. 80 hosts served 135 without it and 99 with it. A rack that the packing cannot prove still costs 50 to 300 ms.

The headroom can now call a loss survivable that the solver alone would not, and leaves out the queued VMs that no rule relates to the failed hosts. The differential test compares the cached check with the uncached one, not with 0.6.0.

## Read-only analyses

`qfence-planning-bench routes` uses new seeds, irregular sizes and a directory for each VM. The directories made the requirements of all VMs differ, so each was compared with every host.

| | Before | After |
|---|---|---|
| `/v1/readiness`, 100,000 VMs | No answer in the 100 s that it ran | 1.2 to 2.1 s |
| A dry run in a shortage, 30,000 VMs | 25 to 56 s | Not repeated; 20 s at 100,000 |
| Status with 3,475 queued VMs with rules, 30,000 VMs | 19 s | 4 s |
| Status at 115%, 100,000 VMs, with the bound for hosts | 10.6 s | 8.2 to 13 s: no clear gain |

At 100,000 VMs, the status in a shortage (61 s), `plan --fail` (52 s) and a rebalancing's preview (15 s) remain slow. The first two run the planner for up to 48 rounds.

## Three questions

- **A cold start** of 3,200 VMs took 48.7 s with default settings: boot at 2 s, election at 3.1, fences at 48.2, starts at 48.3 to 48.4. A rebooted voter waits for a whole lease, since it has lost its grants. The planner's share is 0.25 s, so I changed nothing.
- **CLI commands of 36 s.** A request whose host falls silent after the handshake waits for libcurl's stall timeout of 30 s, over an average of several seconds. A test reproduces that hang; the original runs recorded too little to prove the cause.
  The first attempt of a repeatable request now has `TCP_USER_TIMEOUT`, and the test's command takes about 6 s.
- **A p99 of 9 to 16 s on six cores** looks like a queue, not a collapse. With 80 hosts on six shared cores and the loss of the leader's rack, 100 requests a second had a p99 of at most 1.4 s in any two seconds.
  At 500 it was 4 to 6 s before the fault, and up to 8 s after it. The rate of completed requests stayed constant, the queue drained under the same load, and the last VM ran after 13.3 s. One run of each; the original figure was not reproduced.

## A second round

`qfence-planning-bench --hosts 2000 --vms 100000 rules`, old and new side by side on three new seeds, at a load average of 90 to 125. CPU seconds:

| | before | after |
|---|---|---|
| A quarter's plan, 90% full | 0.81, 1.22, 1.05 | 0.77, 1.00, 0.74 |
| The same, 115% full | 2.6, 4.6, 2.4 | 1.7, 3.8, 2.4 |
| The next plan, with 10,000 to 12,000 queued VMs | 1.2, 1.4, 1.2 | 1.1, 1.3, 2.1 |
| The what-if of that shortage | 15.8, 42.6, 12.7 | 4.0, 7.1, 5.0 |
| The headroom with that queue | 30.2, 37.2, 11.8 | 4.6, 5.5, 5.7 |

| Change | Gain |
|---|---|
| A prediction with over 1,000 queued VMs makes room by migration only in its first round | Most of the gain of the what-if and of the headroom with a queue. It counted 11,487 queued VMs where 48 rounds had counted 11,716 |
| The hosts are evaluated once for all explanations of queued VMs | They had been 36% of that what-if |
| Rule indexes in arrays; 1 million balancing steps, and 25,000 for one host | Together 0 to 33% of a plan. The effect on the balance was not measured |
| A fence abandons an earlier plan, and its own plan has a thread of its own | It no longer waits for a rebalancing's 1.3 s, or a shortage's. The plan of an earlier fence continues, or a series of fences would postpone every start |
| Above 10,000 VMs, the status scans for problems at most once in 100 us for each VM | Metrics at 100,000 VMs: 1 to 2.8 s of the API thread, to 0.2 s between scans |

The status never waited for more than 200 ms for its headroom; the 61 s were the background thread's.

**A shortage still misses 1 s.** Its profile is flat: two repairs with their searches have 48%, making room 24%, and building the problem 11%. Planning during the lease, on the state that the fences will leave,
would hide all of it. It was not built: hosts are fenced in batches and storage fences can fail, so that plan would need a validation of its own.

Dry runs remain the slowest requests, because each settles two copies of the state. With 36,800 queued VMs, that of 100 migrations took 7 s, and that of a rack's drain 4.4 s.

## A plan that is ready when the next fence arrives

A rack in a shortage was fenced in three entries, 50 ms apart. The first one's plan was ready just as the second was appended, and was still valid, because it had kept capacity for the silent hosts' VMs.
So 354 starts preceded one of a higher priority by 140 ms, which the lab's checker reports as a violation of P3. A small cluster now also discards a ready plan at a fence. A large one keeps it, and can still have that order.
