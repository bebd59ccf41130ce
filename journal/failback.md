# Failback

**Problem.** A rebalancing took the largest VMs first, and so put all 24 top-priority VMs into the rack that had just failed. `auto_rebalance` moved 8 VMs onto a flapping rack 9 s after its return,
where they restarted. A quarantine needs three fences, and counts no silence that ends before a fence.

## Probation

The state has each host's count of recent faults and the end of the last one, so every host can tell when a probation ends, and a changed `failback_delay_ms` applies at once.

| Option | Result |
|---|---|
| Only the leader remembers silences | Rejected: an election would forget them, and `host list` could not show them. |
| The leader records a silence as soon as it hears the host | Built first. The entry was in flight when a Revoke followed, and one of 40 seeds of `RevocationRaceTest` then resumed a host that was fenced later. It now waits for 5 s and the host's lease; moves to the host wait as long. |
| A probation after a clean shutdown too | Rejected: a roll would wait 5 minutes for each batch. `undrain` ends a probation, and a drained host gets none. |
| Recoveries avoid every host on probation | Rejected: after one rack's return, the next rack's VMs would launch on 40 hosts instead of 60. They avoid only a host with two or more recent faults. |
| The search omits hosts on probation | Rejected: it would balance the others, and move the same VMs again later. It includes them, and the plan postpones those moves. |

## Priorities

The search takes the priorities in tiers, from the lowest, and a plan starts no move while one of a lower tier waits for a slot. Each tier adds at least a quarter to the VMs above it, so 1,000 priorities give about 50 tiers at most.
A refill of 80 hosts then makes 400 to 500 moves of about 7 TiB in [the model](migration-scheduling.md), since small VMs move where one large VM did.

A move may not take a rack above its share of any upper tier. The first rule also permitted a move that left the destination less concentrated than the source; a rack then got 11 of 32 VMs where its share was 10,
and the promise was harder to state. A preferred location overrides the share, because an operator has asked for it.

Lowest first leaves the highest priorities in the racks that survived. Moving them back would cost the most valuable guests a migration that no load requires, so that is left to a `rack-spread` rule.
