# Checks before a request is stored

**Problem.** Each host checked admission control against a linearizable read, and then submitted the request. Requests
through different hosts could pass together and end the headroom.

| option | assessment |
|---|---|
| Check when the entry is applied | Every host would spend 10 to 400 ms on its node thread, and stored entries would change their outcomes. |
| Check on the leader's node thread | Serial, but a fence could wait for 400 ms at 40,000 VMs. |
| Check on the receiving host; the leader refuses a stale check | O(1) on the leader, but N concurrent requests cost N² checks, and a host with a slow link starves. |
| **The leader checks one request at a time on another thread** | Serial and fair. Other entries do not wait. |

Only the last was built. The node emits the check as an effect, so the simulator runs the same code with random delays.
The cost is throughput: checks no longer run on all hosts in parallel. With 20 hosts, 800 VMs, 1,500 requests/s and a crash
of the leader's rack, on a heavily loaded machine, 88 of 21,000 requests were refused as overloaded, the p99 latency was
1.4 s, and the recovery's p99 overhead was 0.25 s.

The check computes the headroom before the request only if there is a shortfall after it. A host's loss needs no packing if
each of its VMs can have a host to itself, which cut the headroom of 1,000 hosts from 168 to 102 ms.

## Rules that contradict each other in combination

Overlapping anti-affinity rules are list coloring with two kinds of color, hosts and racks. The search is part of the
leader's check and not of `apply()`, because stored logs hold such rules.

- A VM that has a host left wherever its peers run is dropped, which removes most real rules before the search.
- A rack with more permitted hosts than the VM has peers is one value, not one for each host.
- Forward checking with conflict-directed backjumping is complete, and its conflict set gives the rules to name.
- Backtracking needs n! steps for n + 1 pairwise separated VMs on n racks, so a search that reaches its limit is followed
  by greedy cliques and bipartite matching. That refuses 26 VMs on 25 racks.

It agrees with an exhaustive search on 2,000 random rule sets, where the named rules alone must have no solution.

## Other faults

Reading the code and using the CLI on an uneven fleet found these:

- A running VM's new size applies at its next start, but the headroom counted the old size. So `vm set` bypassed admission
  control, and a drain stopped a VM whose new size fitted nowhere.
- One rack anti-affinity rule over all racks made every rack's loss unsurvivable. Since only a further unsurvivable loss
  was refused, that disabled admission control for racks.
- Status blamed capacity for a VM that a rule would keep queued, and missed VMs whose dependency is not recovered.
- A VM that violated a new hard rule and had no destination caused no warning.

## A shortfall that exists already

**Problem.** Only a further unsurvivable loss was refused. Once every rack lacked capacity, as after the failure of a few
hosts, admission control accepted any number of VMs.

| option | assessment |
|---|---|
| Refuse every checked request during a shortfall | An operator could not shrink or move a VM to repair it. |
| Refuse whenever a domain's missing resources grow | A move shifts the shortfall between racks, and a new priority changes which VMs are queued. One rack would admit nothing. |
| **Refuse such growth only with more demand, less capacity or a changed rule, and only where a majority survives** | Costs one pass over the VMs, and only during a shortfall. |

**Wrong guess.** Our first test expected every added VM to be refused. A small VM that fits in capacity which the queued,
large VM cannot use enlarges nothing, and is admitted.

## Skipped warnings

Under load, an empty `warnings` could mean that nothing was checked. Checking every request would add 10 ms or more to it.
Warning from the cached headroom would need every host to refresh its cache, 100 ms each at 1,000 hosts. Neither was built.
Instead the response says that the check was skipped, and the CLI and the page ask for it. They use a header, because a
host of an earlier version refuses an unknown query parameter.
