# Committing a fence at the end of its margin

All of this was removed later; see `log-simplification.md`.

**Problem.** After the fence margin the leader planned, sent the placements, waited for a majority of fsyncs and sent the
commit index. That took 26 to 42 ms of a budget of about 80 ms at 80 hosts, and 150 to 250 ms at 1,000. Yet the end of
the margin is known a second in advance.

| Option | Verdict |
|---|---|
| Commit `Fenced` early, and let each destination wait out the rest of the margin | Rejected. `Fenced` also admits a rejoin, resumes a migration and frees a disk name, so each of them would need the wait. |
| Commit early, and let each host delay the apply | Rejected. It saves the last message, but safety would depend on every host's estimate of the leader's clock, also across restarts. |
| Replicate early, and delay the commit | Chosen. Followers are unchanged, and "committed after the margin" stays literally true. |

The entry is stamped with the future time, so the I/O drain time and back-offs still count from the end of the margin.
A new leader would continue the cluster time from that stamp and commit at once; `commit_delay_ms` lets it continue
from the time of the append instead.

`eb6144e` against `8c23f49`, alternately, 80 hosts on an otherwise idle machine:

| | before | after |
|---|---|---|
| Commit stage, p99, ms | 41, 31, 26, 42 | 8, 8, 8, 8 |
| End of the margin to the last VM, ms | 85, 70, 68, 90 | 56, 64, 60, 66 |

The total gains less than the stage, because the launches now start closer together and share the cores. Most of the
remaining 8 ms is deliberate: fences within 7 ms of each other share one entry and one plan.

**Cost.** Operator requests wait behind a delayed entry: 135 ms at 80 hosts and 500 ms at 1,000, once for each failure.
That is why the lead time grows with the cluster instead of always being the whole margin.

The simulator checked only that a fence follows the deadline, which an ignored delay would still satisfy. It now requires
the margin less the clock drift. Our first limit, 440 ms, failed 8 of 3,000 seeds because we had miscalculated it: two
clocks drift 90 ms apart in a 45 s lease.

## Applying before the commit

At 1,000 hosts on one machine the last VM still wrote about 1 s after the margin. A temporary trace of each host's
indexes showed that all had stored the entries 435 ms early. Each then needed 6.8 ms of CPU time to apply them, which
took 350 ms in the median because launches competed for the cores.

The leader now announces its commit limit, and each host applies the delayed entries to a copy of its state. One traced
run of each step, after a request load, with other work paused but not absent:

| | End of the margin to the last VM, ms | Launch floor, ms |
|---|---|---|
| 0.2.0 | 1,593 | 211 |
| Prepared entries | 648 | 175 |
| And all lab processes in one session | 422 | 147 |
| And a wakeup for the preparation, which had waited for a heartbeat | 401 | 191 |

The last two rows also include cheaper events and copies (`cluster-apply-cost.md`), so they do not isolate a change.
In the second run the leader waited 110 and 334 ms for a core while others were idle: all hosts together had the
scheduling weight of one proxy. That gain belongs to the lab, not to the product.

**Cost.** Applying to a copy takes about 10 ms instead of 7. A lab in one session also has less weight against other
work: one of 1,000 hosts did not start within 120 s at a load average above 100.

## Holding requests during the launches

Under 500 requests/s at 1,000 hosts, the last VM wrote 836 ms after the margin instead of 303. Half a second of requests and
reports committed together with the recovery, and each host applied them before it launched anything.

| Option | Verdict |
|---|---|
| A host launches first and applies the rest afterwards | Not built. The applying would still compete with the launches, and the leader logs those entries before it announces the commit. |
| Stamp the requests with a later commit time | Not built. A further fence would wait behind them. |
| The leader does not append them until the launches have had time | Chosen. It costs those requests another 70 ms at 80 hosts and 250 ms at 1,000, once for each failure. |

At 80 hosts and 5,000 requests/s, four runs with this change gave 102, 293, 104 and 114 ms, against floors of 47 to 59 ms, on
a machine with two to four cores of CPU steal. In a profile, the load client and the API threads still took a sixth of the
cores during the launches, and the load had spread the fences over 43 ms. `baseline.md` has the alternating runs.

The leader also formats two event rows for each VM before it announces the commit. For 20,000 rows that took 20.6 ms, and 5.8 ms
even without an event log. It now takes 13.7 and 1.1 ms (CPU time, median of five).
