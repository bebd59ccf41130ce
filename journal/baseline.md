# Baseline

Commit `59042af32cce44e89bf1ca50f3867fce0f0b33bb`, tagged `baseline`, is the first on which all
three rack scenarios were run. Nothing had been tuned against a running cluster yet.

Each run had 80 hosts, a witness and 3,200 VMs, with storage in `audit` mode, and lost the leader's
rack. P1 to P5 held, exactly 20 hosts were fenced, and every enabled VM of the rack ran again.

| Scenario | VMs recovered | Overhead p50 | p99 | max |
|---|---|---|---|---|
| partition, 8 s lease, first run | 785 | 438 ms | 684 ms | 734 ms |
| partition, 8 s lease, second run | 787 | 480 ms | 803 ms | 831 ms |
| power loss, 8 s lease | 788 | 413 ms | 762 ms | 786 ms |
| partition, 45 s lease | 766 | 63 ms | 358 ms | 366 ms |

The 32-core machine had a load average near 88, and the last three runs overlapped, so these figures
show only that the job works. The comparison on a quiet machine is in `docs/performance.md`.

The overhead is lower at the longer lease for a dull reason. A lease runs from the last renewal
before the fault, which is up to one renewal interval earlier: 0.5 s at 8 s and 1 s at 45 s. The
median therefore hides half an interval. The p99 over 20 hosts hides little, so it is the figure to
compare.

The whole test suite was not green on this commit: the tests of later features were arriving at the
same time, and the simulator had found a follower that stopped replicating after a quick restart.

## Alternating runs against `ba9343d`

Each turn ran `./run bench recovery` and `./run bench requests` at 80 hosts. Steal is the time that the
machine's virtual CPUs waited for the hypervisor, in a turn of 58 to 88 s. Other times are in ms.

| version | steal, s | overhead p99 | margin to last VM | launch floor | p99 at 500/s | p99 at 5,000/s | unanswered of 50,000 |
|---|---|---|---|---|---|---|---|
| baseline | 46 | 358 | 116 | 42 | 485 | 1,438 | 0 |
| `ba9343d` | 820 | 455 | 66 | 272 | 1,729 | 3,302 | 4,054 |
| baseline | 396 | 473 | 303 | 60 | 470 | 5,991 | 21,195 |
| `ba9343d` | 338 | 212 | 137 | 123 | 78 | 853 | 0 |
| baseline | 546 | 673 | 256 | 137 | 1,093 | 6,488 | 23,508 |
| `ba9343d` | 459 | 620 | 633 | 165 | 141 | 4,632 | 12,762 |

The launch floor involves no cluster and varied sixfold, so these runs mostly measure the steal. In the
last one a fence proof came 538 ms after the margin; the cause was not isolated.

The same benchmarks at `c1ee84a`, on a fresh machine and without the baseline:

| steal, s | overhead p99 | margin to last VM | launch floor | p99 at 500/s | p99 at 5,000/s | unanswered |
|---|---|---|---|---|---|---|
| 12 | 173 | 68 | 41 | 17 | 40 | 0 |
| 10 | 203 | 59 | 41 | 19 | 41 | 0 |
| 9 | 253 | 64 | 43 | 19 | 39 | 0 |

All three faults came 0.3 to 0.4 s after a renewal, which lowers the plain overhead by that much.
Three runs of the same code on another machine gave a p99 overhead of 451, 466 and 528 ms, 72, 64 and 61 ms
after the margin, and a request p99 of 25.4, 18.3 and 19.3 ms at 500/s and 81, 64 and 51 ms at 5,000/s.
