# Memory of the daemon and the watchdog

**Problem.** The target is 32 MiB at 80 hosts with 3,200 VMs, and 96 MiB at 1,000 hosts with 40,000. The lab measures
peak RSS, which includes registering all VMs in one request. At 80 hosts that was 27.8 MiB on the median host and 39.9
on the busiest. All figures here are from a shared, loaded machine.

**Where it went.** We expected the state, but it takes under 2 MiB at 80 hosts. `smaps` showed 20 MiB of program and
library files on every host. On the busiest host, heaptrack showed the new VMs twice, and the planner twice: the
API predicted the request's warnings while the leader applied and planned it.

| Change | Gain |
|---|---|
| Watchdog: static C++ runtime and fmt | 1.7 MiB |
| Daemon: static protobuf, without unused sections | 1.4 MiB together with packed relocations, which we did not keep |
| Also static SQLite, zstd, libsodium, pugixml and zlib | 0.3 MiB more; not kept, because their updates would need a rebuild |
| Event log: write every 60 KB | A buffer of 29 MiB on the leader, with 40,000 VMs |
| A large inventory is checked before its commit, not during it | Busiest host: 33.3 to 32.8 MiB at 80 hosts; 172 to 145 at 8 hosts with 40,000 VMs |
| `malloc_trim` between those two steps | 32.8 to 29.5 MiB; 145 to 119 |
| Snapshots are encoded one record at a time | Not measured alone |
| An idle leader shares the records of its two states | Not measured alone; the second state takes 22 MiB with 40,000 VMs |

**Wrong guess.** We expected the order of the two steps to suffice. They run on different threads, so the second could
not reuse the malloc arena that the first had emptied. We did not try a single arena, because the lease thread would
then share its lock with the planner.

Snapshots are not compressed, because a host that is not yet upgraded could not install one.

| Result, daemon plus watchdog, MiB | median host, peak | busiest host, peak | busiest host, idle afterwards |
|---|---|---|---|
| 80 hosts, 3,200 VMs (3 runs) | 24.8 | 29.3 to 29.5 | 25 |
| 8 hosts, 40,000 VMs, most of them waiting for a start throttle | 72 | 119 | 47 |

**Not reached.** A leader that receives 40,000 VMs in one request exceeds 96 MiB while it handles it: it holds the
request several times, two states, and 27 MiB in the planner. Nor do these figures describe a cluster that has served
many requests, which also holds log entries, a snapshot and up to 32,768 idempotency records, or one of libvirt
guests, whose XML every host stores uncompressed.

## Second attempt

Each figure is daemon plus watchdog in MiB, from one run on a loaded machine.

| Peak of the leader, which serves the request; 8 hosts, 40,000 VMs | 0.2.0 | now |
|---|---|---|
| Registering all VMs | 119 | 80 |
| Idle afterwards (not a peak) | 46 | 43 |
| Then listing them, a backup, and `plan --fail`, in succession | 63, 63, 78 | 57, 58, 63 |
| Then the same inventory again | 96 | 68 |
| Then a new priority for every VM | 127 | **101** |

Encoded events and histories that grow on demand cut the registration by 21 MiB (and a follower's peak from 72 to 48). The
other 19 were measured only together: the VMs are converted while the JSON is parsed, the body is freed then, the API keeps
only the encoded command during the commit, and the planner holds its items twice instead of four times.

The leader kept the ids of its last 8 s of requests until another request arrived. They now expire while it is idle, and
audit and idempotency records are packed. After 80,000 requests with idempotency keys on 5 voters, the idle leader went from
48.7 to 37.4, and a follower from 38.8 to 33.7; these four include about 1 MiB for the lab's preloaded library.

| 80 hosts, 3,200 VMs, 500 requests/s | 40 s | 80 s | 120 s | 160 s | 14 s idle |
|---|---|---|---|---|---|
| Leader | 31.3 | 31.2 | 32.3 | 31.4 | 30.3 |
| A follower | 28.2 | 28.3 | 28.8 | 28.8 | 28.0 |
| Leader, a key in every request | 34.7 | 38.4 | 39.0 | 38.9 | **37.6** |
| A follower, likewise | 29.8 | 32.1 | 32.5 | 32.7 | **32.4** |

**Wrong guess.** We suspected that the request ids fragment the leader's heap. A separate memory pool for them gained nothing
(39.6 against 37.4), and we removed it. Blocks of 512 request records instead of 32 gave 34.0 and 34.5 against 35.1 and
35.4 in a shorter run; we kept 32, because a request under a shared state copies its block.

**Not reached.** With all 32,768 idempotency keys in use, a host holds them in its state and again in its snapshot, which
stays in memory for lagging followers. Reading the snapshot from disk on demand would save 2 to 4 MiB by our estimate. A
leader that changes all 40,000 definitions holds three states.
