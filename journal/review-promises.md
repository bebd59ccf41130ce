# Model review: an independent check of the promises

A model that wrote none of qfence wrote `tests/independent` from the evidence format and the design,
without reading the lab's checker. It read part of that checker only afterwards, to review the test
changes below. All runs shared a 32-core machine with a load average between 70 and 420.

## The promises

| Promise | Source | Checked here |
|---|---|---|
| P1: one writer for each disk, with increasing epochs | safety.md | yes |
| P2: no write after the deadline, and no start elsewhere before it | safety.md | yes |
| P3: recovery within 2 minutes, else queued by priority with a reason; no overcommit | safety.md | yes |
| P4: an acknowledged request is ordered and survives; a refused one has no effect | safety.md | yes |
| P5: a minority refuses, promptly, and neither renews nor commits | safety.md, architecture.md | yes |
| No fence and no VM stop within the tolerated blackout, delay or partial partition | congestion.md | yes |
| A daemon's restart or a host's return stops no VM | safety.md, placement.md | yes |
| A host that reaches a majority serves requests, through a relay if necessary | architecture.md | yes |
| Empty and stale disks lose no request; a cold start needs no operator | replication.md | yes |
| A fenced host rejoins, a crashed VM restarts, the witness hands over leadership | watchdog.md, architecture.md | yes |
| No VM is placed on a silent host | placement.md | yes |
| Reads are linearizable | safety.md | the final read only |
| The evidence has the documented format; bad scenarios exit with 2; a killed lab leaves no process | lab.md, lab-evidence.md | yes |
| Idempotency keys, membership and lease changes, disarm, pause mode, rules, drain, migration, restore, authentication, the hardware watchdog, upgrades | their pages | no; only their own tests |

## Findings

The lab's own checker passed every one of these runs. None was a second writer or a lost request. Each
fix has a test that failed before it.

| Evidence | Root cause | Fix |
|---|---|---|
| At the default lease, a host was revoked 17 s into a 20 s partition, and lost its VMs. | A voter that resumed from a pause read old renewals from its socket and relayed them as new. The leader saw a host that renews but ignores a stop. | Health read right after a stall is not relayed, and "renews promptly" expires after four renewal intervals. |
| A receive-only host answered `unknown` after 8 s. In the simulator the change then took effect after the heal. | It heard the leader, so it kept proposing. | No proposal without a majority, and a refusal after 1 s. A first version added two of the leader's round trips, and took 3 s under congestion. |
| With the witness as the only relay of 40 hosts, some had no leader after 18 s. | Each round probed 12 random voters of 81, which has a geometric tail. | One pass over all voters, and relayed followers pass probes to their relay. |
| A queued VM of priority 100 took room that 390 queued VMs of priority 400 fitted. | `relocate` reserved freed room before the next plan. | Without a destination, a queued VM stays in the queue. |
| Up to 57 VMs were assigned to a dead host. | A late `Join`, a leader's own restart, and its own pause each reset the host's silence. The pause was found in the simulator. | A host gets placements only once it is really heard. |
| With the leader's link saturated, 2,310 of 4,000 requests were unknown and a fence was 24 s late. | The lab's proxy retransmitted lost TCP segments one queue delay apart. | They are retransmitted together: 7 unknown requests, and a median of 2 s. |
| Two writes were applied 0.4 ms into a storage cut. | They had already passed the proxy. | `applied_ns` waits for the block service. |

For the saturated leader, the first guess was a collapse of Raft's retransmissions. The proxy's counters
showed no reconnection, its window was far from full, and a probe saw at most 8 ms of scheduling delay,
which ruled out starvation.

The checker was itself wrong five times: a pause does not outlive a restart; a VM that passes through
the queue within one revision does not end its outage; small VMs may take freed room one after another;
a VM that never wrote still has a failure time; and the final writer's window must follow
`write_interval_ms`.

## Results

The local runs are `./run promises campaign --seed 2`, under Zipf load.

| Commit | Run | Result |
|---|---|---|
| 5a87d6d | 80 hosts, 3,200 VMs, audit mode: 520 faults, 63 replaced disks, 445 fences, 41,670 acknowledged requests, 5.1 million writes | Everything held. The longest outage was 27 s. |
| 5a87d6d | The same fleet at default settings: 40 faults, 20 fences | Everything held. The longest outage was 88 s. |
| 5a87d6d | Nine small scenarios: storage cuts and random faults | Everything held. |
| f90dd95 | 78 of the 86 runs, stopped for the repeat above | 76 passed. One showed the storage cut's timing, since fixed. One showed the revoked join below, which is not fixed and did not recur. |
| 12f0219 | The six directed scenarios at 80 hosts; not repeated later | Everything held. |
| c6f2d0f | 80 separate machines with real power loss: 5 faults, 140 fences; clock tolerance 100 ms | Everything held. |
| c6f2d0f | 1,000 hosts and 40,000 VMs on separate machines: 3 faults, 481 fences | P1 to P5 and the format held. One healthy host was fenced behind a delayed leader; 4ad6c81 addresses that, and this run was not repeated here. Two more findings are below. |

## Open findings

- **A join under loss can be revoked.** A rebooted host with 1.2 s of delay and 10% loss learned its new
  incarnation after 8.5 s, and was revoked just before its first lease. It ran no VM, and joined again.
  The checker reports this as `no-cascade`, and was left as strict. It has since been
  [fixed](lease-protocol.md#a-join-over-a-slow-link).
- **Storage reports under delay.** In the 1,000-host run, 1 s of delay on six machines made seven hosts
  of the leader's machine report lost storage, and 254 running VMs were moved. The one host that was
  sampled kept writing. The delay probably also reached the storage probe; this was not confirmed.
- **A new leader is slow at 1,000 hosts.** After 240 hosts and the leader lost power, `Revoke` committed
  after 14 s instead of 7 s, and 142 requests to the majority failed.
- At 80 hosts with a new leader every 3 s, one healthy host applied nothing for 13 s.

## Test changes by others

| Change | Verdict |
|---|---|
| 133882f: a majority may be reached one voter at a time | Correct: a lease needs no simultaneous majority. The independent checker got the same rule, with the union of the links. |
| 133882f: a held write is excused for 1 s after `hold_writes` ends | Correct. It newly excuses accepted writes in that second, and is stricter otherwise. P1 still counts them. |
| 133882f: a commit without a majority is excused after a delay | Too loose: one short delay turned the rule off for a whole quorum loss. It now lasts one lease, with a test. |
| The restore test renames incarnation 1 of the old cluster to 0 | Correct, and stricter: otherwise the new cluster's leases would cover the old VMs. No time changes. |
| fdd3d0a: the simulator restores no stale disk beyond the tolerance | Accepted: it matches the limit that replication.md already stated, and 300 seeds still restore 69 stale disks. The excluded case is real. In seed 916288, one stale disk of four voters, older than a host's removal, lost an acknowledged request. |
| fdd3d0a: the override needs a majority of the newest configuration | Accepted: it changes only when the simulator expects progress, and no safety check. |

## Second review: after rack relays and delayed commits

Another model, which had written none of qfence, took over the checker and the campaign. It fixed the
product and lab faults below itself. `docs/safety.md` now lists the promises.

### What the checker missed

We built real daemons with deliberate bugs, to see whether a passed campaign says anything about the new
mechanisms.

| Deliberate bug | Before | Now |
|---|---|---|
| The commit delay is ignored | P2 demanded only the deadline. | P2 includes the margin, and `relay-cut-from-rack` fails with a fence after 405 ms. `margin-cut-leader` still passes, because its 50 ms of delay hide the difference. |
| A follower acknowledges before its fsync | Killing all daemons at 1,500 requests/s passed, also with 50 ms for each fsync: SIGKILL keeps the page cache. | All disks stall 0.3 s before the kill. P1, P2 and P4 fail. |
| Admission is skipped while another check runs | Not checked. | `admission-cut-leader` fails with 65 VMs for 64 slots. |

The checker now also demands a cause for each election, and a prompt fence under a stable leader. In
one run of `random-margins`, 7 of 28 faults fell into the last 135 ms of a margin, when `Fenced` is
appended but not committed. The shortest margin that we measured was 500.7 ms.

### Findings

Seven of 195 exploratory runs failed, and the lab's own checker passed all seven. Three were our own
mistake: a refusal by admission control counted as unavailability. None had a second writer or a lost
request.

| Evidence | Root cause | Fix |
|---|---|---|
| With aggregated renewal, three dead hosts were fenced 5.3 s late, and one of them received a VM. | A collector resumed from a pause and forwarded the renewals in its socket as new. Every voter granted them. | It discards what it reads just after a stall. A unit test and `aggregated-stale-renewals` failed before that. |
| A new leader placed a VM on a host that had been paused for 6 s. | A restarted collector had no datagram session with that voter, and held its rounds until a partition ended. In a directed run the dead host then looked alive for 2.4 s; without the restart it stayed silent. | **None.** The 15 s of holding cover a handshake under delay, and a shorter limit needs the handshake's round trip. The VM was reassigned 1.5 s later, after the fence. The campaign can fail on this. |
| A restarted host never returned. | The lab's `restart` cancelled a reset that began during it. | It waits for those too; with a test. |
| At 1,500 requests/s, 127 refusals of a minority took over 3 s. | In a repeat, they waited up to 4.1 s for a connection in the client, and at most 1.2 s in the daemon. | Requests are timed from `dispatch_ns`. The limit is unchanged. Another model checked this, and had us include the request's own handshake. |

### Results

The local runs are `./run promises campaign --seed 11`, with up to four large labs at once on 32 cores.

| Commit | Run | Result |
|---|---|---|
| 26f478a | 80 hosts, 3,200 VMs, audit mode, eight runs: 866 faults, 137 replaced disks, 930 fences, 141,433 acknowledged requests, 8.9 million writes | Everything held. The longest outage was 70 s. |
| 26f478a | The same fleet at default settings: 40 faults, 16 fences | Everything held. The longest outage was 71 s. |
| ba9343d | The whole campaign, one watchdog change earlier: 125 runs, 1,705 faults, up to 200 hosts | Everything held. |
| 092f5ca | 80 separate machines with real power loss, also of all hosts: 5 faults, 140 fences; clock tolerance 100 ms | Everything held. |
| e083aba | 1,000 hosts and 40,000 VMs on separate machines: 4 faults, 480 fences | P1 to P5 held, and the delayed leader caused no fence and no VM stop. `liveness` failed: 240 empty disks needed up to 11 s for the snapshot, and refused 30 requests after the checker's limit. |
| 092f5ca | The same fleet: 3 faults within the run, 480 fences | P1 and P3 to P5 held. **P2 reported three relocations**; see below. The delay was applied after the run's end, so `format` failed and the final states were not checked. `liveness` reported two requests whose client timeout ended 80 ms after their dispatch. |

In those three relocations, the old instance's stop was committed first, but the block service saw its
connection close 8 to 23 ms after the new instance had opened the disk. All three left one machine while
9,600 VMs were starting, so its resets were probably delayed; we could not confirm that. No write was
late. But a write could be delayed like a reset, and no margin followed a verified stop. Since a4e91aa, which
follows the runs above, a guest without storage epochs waits one fence margin there. Stand-in VMs do not, so the
finding can recur with them. Storage that enforces epochs is not affected. We left the checker as strict.

## Third review: after storage handovers, batched rounds and reserve collectors

A third model, which had written none of qfence, added the promises made since 0.2.0 to `docs/safety.md`,
and 19 scenarios for them. It wrote the fix for reserve collectors below itself.

### What the checker missed

Reads were checked only by the final one. The lab's `poll` now records the responses for single VMs, and
the checker compares them with the requests, the log and the fence margin. To see whether that detects a
lagging host, we polled with `?stale=true` for 8 s at 1,500 requests/s and relabelled the responses: 268 of
2,400 were rejected. No linearizable read was rejected in any run.

### Findings

The lab's own checker passed all of these runs. None had a second writer or a lost request.

| Evidence | Root cause | Fix |
|---|---|---|
| A healthy host was revoked, and five VMs assigned to it did not start for 10 s. This was the only failure in 35 exploratory runs. | It had rebooted twice. The `Join` of its first reboot still waited on the leader, which committed it for a watchdog that no longer existed. | e25d908: a `Join` waits once its token is no longer announced. `second-reboot-before-fence` failed on three of six hosts before, and passes now. |
| After a 38 s blackout from which the six collector candidates and their successors did not return, all 20 other hosts stopped their VMs. | Only three reserves are tried in the remaining 1.8 s, and they follow the same golden-ratio sequence as the candidates. Rounds 69 to 74 chose exactly the six dead successors. Of eight runs, the two whose last 1.8 s fell into those rounds failed. | 4385193: near the deadline each retry has its own reserve, which makes about seven, and they follow another sequence. Its unit test failed at 5 of 40 phases before. All seven can still be dead; `docs/safety.md` states that. The added handshakes were not measured at 1,000 hosts. |
| P2 reported three moves without a confirmed stop. The old instances had closed 3.2 to 5.6 s before the new ones opened. | **The checker was wrong.** A host that could only receive stopped its VM, sent the report and was paused. TCP delivered the report when the cut ended. On five hosts, a VM moved at the end of the cut if it stopped before the pause, and otherwise only after the pause. | f676b74 accepts this only if the close precedes the pause and the path returns before the new open. Another model read that change and found it as strict. |
| A storage cut should discard the writes of a VM that dies in it. With the watchdog paused beyond the cut, 17 of 46 killed VMs still had a write applied; otherwise none of 136. Another model found this first. | The watchdog now holds a copy of the VM's connection. | None; `docs/lab-scenarios.md` states it. The write precedes the `close`, and in all 11,199 handovers of those eight runs the `close` preceded the next `open`. |

For the reserves, our first guess was a regression, because the same scenarios had passed 20 minutes
earlier. The only change in that code was a renamed constant; a slower start had shifted the rounds.

We also read the last fixes by others (457ede0, 9cd7043, e25d908, 405c723) and found no fault.
They remove one test and one assertion together with the exemption that those covered. A `Join` can still
commit for a host that dies just before the leader learns of it, which costs its new VMs one more lease.

### Results

The local runs are `./run promises campaign --seed 7411`, with up to three large and twelve small labs at
once, beside other work, at a load average of up to 500. That exhausted `kernel.pid_max`: one run was
aborted and six did not start. We repeated those seven with the same seed. The runs at 4385193 have seed 8523.

| Commit | Run | Result |
|---|---|---|
| e25d908 | 80 hosts, 3,200 VMs, audit mode, eight runs: 866 faults, 103 replaced disks, 734 fences, 144,386 acknowledged requests, 9.4 million writes | Seven passed. The eighth showed the checker's error above, and its evidence passes the corrected checker. The longest outage was 44 s. |
| e25d908 | The same fleet at default settings: 40 faults, 25 fences | Everything held. The longest outage was 106 s. |
| e25d908 | The whole campaign, including those: 144 runs, 1,883 faults, up to 200 hosts | 141 passed. The others are that eighth run, and both `reserve-*-default-lease`. |
| 965d1cb | 1,000 hosts and 40,000 VMs on 25 machines with real power loss: 2 faults, 240 empty disks, 480 fences; clock tolerance 100 ms | Everything held, including the final states. |
| e25d908 | The same fleet: 6 faults, 240 empty disks, 1,480 fences | Everything held, including the final states. |
| e25d908 | 80 separate machines with real power loss: 3 faults, 120 fences | Everything held, including the final states. |
| 4385193 | 80 hosts, 3,200 VMs, audit mode, eight runs: 866 faults, 130 replaced disks, 899 fences, 143,524 acknowledged requests, 9.0 million writes | Everything held. The longest outage was 41 s. |
| 4385193 | The same fleet at default settings: 40 faults, 25 fences | Everything held. The longest outage was 90 s. |
| 4385193 | The six `full-*` and four `reserve-*` scenarios | Everything held. The other 125 runs and those on separate machines were not repeated. |

## Fourth review: after the last resort, freed snapshots and held requests

A fourth model, which wrote none of qfence and none of the fixes below, added 12 scenarios and two checks
for the promises made since 0.3.0.

### What the campaign missed

| Promise | Addition | Does it detect the fault? |
|---|---|---|
| A tolerated blackout fences nobody, whichever minority fails. | `last-resort-*` | Our first version, with random minorities, also passed on 0.3.0. Two scenarios now cut off the reserves of the next retry intervals, and on 0.3.0 each stops the VMs of all 16 healthy hosts. They assume that the lab starts in 2 to 4 s, and otherwise test an arbitrary minority. |
| A leader encodes a freed snapshot on demand. | `snapshot-*`, with 8,000 queued VMs for a 1 MB snapshot | Not tried with a deliberate bug. The transfer takes about 0.3 s, so the leader's failure does not always interrupt it. |
| A leader holds requests during a recovery. | `full-held-requests` | Not tried. In one run, the slowest request within 0.7 s of a rack's fence took 472 ms. |
| A storage cut discards a killed VM's write. | `check_discarded_writes` | On 0.3.0, `handover-pause-watchdog` has 12 violations. |
| Batched lease rows survive a reset. | `check_last_lease_rows` | It rejects evidence from which we removed the last 2 s of rows. It cannot see that loss at the default lease. |

The change that waited for the drain time only once was reverted. Before that, we ran ten QEMU guests on
storage without epochs through nine faults. The shortest of 41 handovers took 4.58 s, with a drain time of 4 s.

### Findings

None had a second writer or a lost request.

| Evidence | Root cause | Fix |
|---|---|---|
| A host that was cut off claimed a quorum for 8.7 s, and took up to 6.8 s to refuse a request. | Its daemon had been paused for 6.6 s. It then read a tally that had waited in its socket, and added that "round trip" to its contact timeout. | 2038621 ignores such a sample. Both `minority-after-pause-*` failed before it. |
| 3.3 s into a partition, a host of the minority claimed a quorum for 2.1 s, and answered one request as unknown. | A restarted voter completed a majority with answers from before the cut, which again gave a long round trip. 0.3.0 does the same. | 8b0a609. A directed run shows the false quorum in the daemon's log before it, and not after. That run violates no check, so it is not in the campaign. |
| A witness in a bare majority never recovered from a restart of its daemon, and the other host lost its lease. | The witness did not create the parent of its mark directory, and ignored the error. In the lab, the watchdog creates that parent, and can start later. Delaying the watchdog by 0.3 s reproduces it. | 4128a13, which passes with that delay. No committed test forces the order. |
| A `reset` row was 3.7 s late, and a blackout of 9.1 s lasted 10.8 s. | Since eb8623c, `kill_vm` read `/proc/net/tcp` on the lab's event loop. With about 90,000 sockets that took up to 4 s. | The lab reads it on a thread, and only if the VM's watchdog is paused. A pause directly after the kill could still hide the exit; it did not in 64 kills. |
| Three healthy hosts were revoked 7.4 s after they joined. | **The checker was wrong.** All hosts lost power after those joins were appended, and the next leader committed them 21 s later. Their watchdogs no longer existed, so the revocations were right. | 1d24fab accepts this only if the incarnation never had a lease, and its watchdog died between the append and the election. Another model read and accepted that change. |
| In the same run, the leader assigned 11 starts to those three hosts. | Placement ignored that they announced another join. | 34f7a50, with a unit test. The checker does not detect this. |
| With QEMU guests, the checker reported double writers. | Two guests of one host and epoch had the same `instance`, against the evidence format. | 52d6c16 adds the disk to the default id. |

The campaign did not find two early fences that others found: a forgotten longer lease (8df8b8c), and a
revocation that commits two terms late (bb3f110). `forgotten-longer-lease` now shows the first with real
processes: before the fix, a host was fenced 2.4 s before its deadline. The second has no scenario, because
the lab cannot cut a leader off between its election and its first message.

### Results

Each campaign ran two to four large and twelve small labs at once, beside other work, at a load average of up to 420.
`docs/safety.md` also has the later runs on separate machines.

| Commit | Run | Result |
|---|---|---|
| 028f92d | The whole campaign, seed 6947: 153 runs, 1,942 faults | 151 passed. The others showed the late `reset` row and the checker's error. |
| 028f92d | 1,000 hosts and 40,000 VMs on separate machines with real power loss: 5 faults, 240 empty disks, 1,480 fences | Everything held. |
| 0245c9d | The whole campaign, seed 3371: 154 runs, 1,946 faults | 153 passed. The other showed the late refusals. |
| b0c02bc | The whole campaign, seed 5209: 156 runs, 1,952 faults | All passed. |
| 4fb73b5 | The whole campaign, seed 8117: 156 runs, 1,952 faults | 155 passed. The other showed the unknown request. |
| 8b0a609 | Seed 8117 again, stopped for lack of time after 127 of the 156 runs | 126 passed, including the one that had failed. The other showed the witness's missing mark. |
| 4128a13 | Only `forgotten-longer-lease`, with the delayed watchdog | It passed. |
