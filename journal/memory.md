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

## Third attempt: after heavy use

Figures are MiB on a shared, loaded machine, one for each run.

| 80 hosts, 45 s of 1,000 requests/s with keys; daemon plus watchdog | leader, 14 s idle | its peak | largest follower, idle |
|---|---|---|---|
| 0.3.0 | 37.9 | 39.3 | 33.1 |
| The snapshot leaves memory, and the leader adopts its own state | 32.3, 32.7 | 36.1, 36.1 | 30.5, 30.1 |
| Also larger blocks of request records, and no retained entries on the leader | 31.3 | 34.8 | 30.4 |
| The same after 90 s | 30.7 | 35.4 | 30.7 |

- **The snapshot** was a mapping of 2.8 MiB. Only a leader with a follower far behind reads it, so it is freed once it is
  written, and that leader compacts again. Reading it from disk would have needed an asynchronous read in the Raft core. The
  price is one encoding on the leader's node thread and one write, at most once a minute. A small snapshot stays: the founding
  snapshot and a compressed log are far smaller than a new snapshot.
- **The rest** we found by walking the heap's chunks. The leader held 8.4 MiB in use: 2.6 of request records and indexes, and
  about 2 of log entries. Another 2.3 were free, nearly all in chunks under one page, which `malloc_trim` cannot return.
  The leader now frees the entries before its snapshot once every follower has stored them.
- **Wrong guess.** We expected blocks of 512 records to remove those free chunks. Those under one page still took 2.9 and
  2.1 MiB on the leader, and 0.7 and 1.6 instead of 1.5 on a follower. We did not measure the two changes separately.

A recovery of 40,000 running VMs does not fit one machine's process ids. We drove one `Node`, as the only voter, through the
revocation, fence, rejoin and reports of 1,000 hosts. This is its anonymous memory, without the program, the API or the peers.

| | before | peak of the first recovery | of the second | idle afterwards |
|---|---|---|---|---|
| 0.3.0 | 24.6 | 72.8 | 84.7 | 43.4 |
| now | 20.2 | 45.4 | 53.9 | 37.3 |

The leader held every VM four times: applied, appended, and prepared after the fence and after the plan. The entries of one
step now share one prepared copy. The leader prepares nothing: it adopts the state that it computed when it appended them, which
also saves 70 to 90 ms of CPU time in the fence margin. It does the same after every 2,048 changed records, so it no longer
decodes and applies a large inventory twice.

| Peak of the leader plus watchdog; 8 hosts, 40,000 VMs | 0.3.0 | now |
|---|---|---|
| Registering all VMs | 82 | 70 |
| Redefining all VMs, three times in succession | 98, 98, 99 | 84, 86, 87 |

**Not reached.** At 80 hosts with all keys in use, a host exceeds 32 MiB while it writes a snapshot: by up to 2 MiB on a
follower and 3.4 on the leader, which also measured 32.1 and 32.7 at the end of the load.
