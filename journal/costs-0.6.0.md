# What the fixes of 0.6.0 cost

`./run bench --hosts 80 --seed 1 recovery` and `requests` ran on a virtual machine with 32 EPYC cores and one disk, which ran nothing else.
The versions alternated. Each cell lists the three runs in order.

| | cbfa4e4 (0.5.0) | c6d0b79 (recovery), d3055de (requests) |
|---|---|---|
| A rack's recovery, overhead, p99 | 246, 421, 432 ms | 156, 533, 218 ms |
| The same from the last renewal | 598, 588, 599 ms | 597, 662, 608 ms |
| 500 requests/s, p50 | 25.8, 17.5, 10.2 ms | 58.2, 16.6, 16.6 ms |
| 500 requests/s, p99 | 68.7, 55.2, 17.6 ms | 118.8, 29.0, 39.3 ms |
| 5,000 requests/s, p99 | 1,600, 268, 59 ms | 2,170, 97, 65 ms |
| Wait for the physical processors during the requests | 257, 116, 1 s | 311, 1, 1 s |

The recovery is unchanged within the spread. Other tenants disturbed three of the six request runs, so only one run of 0.5.0 compares with
two of 0.6.0: the median grew by about 6 ms, and the p99 by 11 to 22 ms. The second `fdatasync` of [core-3](bugs/bug-core-3.md) is the likely
cause, since 80 hosts share the disk, but it was not measured alone.

## At b89e131c

The same commands, alternately with cbfa4e4, in the order of the runs. The processors were contended in the request runs, for both versions.

| | cbfa4e4 | b89e131c |
|---|---|---|
| Recovery overhead, p99, s | 0.49, 0.10, 0.29 | 0.62, 0.17, 0.46 |
| The same from the last renewal, s | 0.61, 0.59, 0.61 | 1.13, 0.60, 0.65 |
| Latency at 500 requests/s, p50, ms | 26, 39, 22 | 62, 54, 21 |
| The same, p99, ms | 105, 100, 55 | 129, 128, 56 |

In the run with 1.13 s, the first write came 635 ms after the end of the margin, instead of about 100. That was not traced.
