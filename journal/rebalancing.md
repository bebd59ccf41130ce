# Making room, and rebalancing

**Problem.** A 512 GiB VM stayed queued beside 11 TiB of free memory, where one or two migrations sufficed. A rack that returned stayed empty beside racks at 95%.

**Making room** shares its pass with preemption: both choose few residents of one host that cover a deficit, and later VMs yield the claimed capacity. Migrations are tried
first. Nothing is stored. Each plan counts the migrations in progress as freed capacity, so the same host stays the cheapest.

**Rebalancing** could have solved the whole placement anew and moved the difference. We rejected that without building it: nearly every VM would move. It takes single
moves instead. Each one lowers the rule penalties, or leaves both hosts less utilized than the source was, so no sequence repeats. It takes the move that brings its two hosts
closest to 5 points around the mean, which is usually the largest VM. It leaves the capacity that is kept for large VMs alone: perfect balance would leave no host that can restart one.

Rebalancing after a rack has returned, at 80 hosts (`qfence-planning-bench rebalancing --seed 5001 --fleets 3 --full 60 70`). The bound is the fewest VMs that relieve each host as much as the preview does.

| VMs | utilization before | after | moves previewed | lower bound | moves made |
|---|---|---|---|---|---|
| 3,168 | 0-97% | 59-67% | 154 | 148 | 147 |
| 3,105 | 0-97% | 58-67% | 137 | 129 | 119 |
| 3,514 | 0-94% | 59-75% | 151 | 145 | 155 |
| 3,725 | 0-100% | 70-78% | 204 | 195 | 199 |
| 3,648 | 0-100% | 68-76% | 172 | 167 | 160 |
| 3,993 | 0-100% | 69-78% | 165 | 161 | 180 |

We expected the run to equal its preview. It differs by up to 13%, probably because each plan computes the mean and the kept capacity anew. Every rack's loss stayed survivable by capacity.

`auto_rebalance` is off by default, because a migration costs bandwidth and pauses its guest at a time that nobody chose. Once it finds no move, it looks again after 10 s, since a pass visits every VM.
[Failback](failback.md) has since changed the order of the moves, and [the slots](migration-scheduling.md) their limits.
Drains ignore `max_migrations_per_cluster`: four at a time would make a rack's drain ten times longer than two for each host.
