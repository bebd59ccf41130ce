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
