# The stand-in targets, against 0.4.0

**Problem.** The earlier figures came from different commits, so none showed the cost of all changes together.

**Method.** 80 hosts, 3,200 VMs and an 8 s lease, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk.
0.4.0 (`f6dcdb1`) and 0.5.0 ran alternately, three times each, with random seeds and no warm-up. Every run is listed.

## Requests and recovery

`./run bench requests recovery` at `52791c8`, in ms:

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| 500 requests/s, p99 | 13.6, 15.2, 15.7 | 21.1, 21.2, 15.3 | 25: met |
| 5,000 requests/s, p99 | 30, 37, 37 | 122, 46, 38 | none |
| Overhead from the fault, p99 | 472, 553, 485 | 269, 355, 131 | 750: met |

The last row is no gain: it depends on the time from the last renewal to the fault. The next table counts from the renewal.

## The loss of the leader's rack under load

At `20db69b`, the fleet of `./run bench` ran for 15 s with two events: `load` at 0 s (500 requests/s, Zipf 1.1, for 8 s) and
`partition` of `leader-rack` at 5 s. Latency counts from the scheduled instant, for the 3,006 to 3,059 requests sent to hosts
outside that rack. All of them were answered, and every run passed the checker. Times are in ms.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Slowest request | 1711, 1702, 1815 | 882, 947, 1110 | 900: **missed in two runs** |
| Requests, p99 | 1622, 1628, 1748 | 785, 847, 990 | 900: **missed in one run** |
| Overhead from the last renewal, p99 | 565, 595, 1063 | 578, 590, 596 | 750: met |
| Overhead from the fault, p99 | 402, 449, 555 | 169, 429, 363 | 750: met |

The virtual-time test in `log-simplification.md` stayed within 900 ms, but real processes did not. The excess was not traced.
The virtual CPUs waited for their host for 8, 11 and 2 s in the runs of 0.4.0, and for 3, 39 and 16 s in those of 0.5.0,
summed over all cores and including the next table's benchmarks.

## Planning and idle cost

`./run bench planning idle` in the same runs. A host's cost is its daemon plus its watchdog, without libvirt supervisors.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Planning, 80 hosts, ms | 1.5, 1.0, 1.0 | 3.8, 3.4, 3.2 | 10: met |
| Planning, 1,000 hosts and 40,000 VMs, ms | 16, 16, 20 | 45, 59, 40 | 200: met |
| CPU of the median host, % | 0.46, 0.42, 0.41 | 0.67, 0.68, 0.66 | 2: met |
| CPU of the busiest host, % | 0.67, 0.66, 0.61 | 1.62, 1.66, 1.64 | 2: met |
| CPU of the median host, 45 s lease, % | 0.27, 0.25, 0.25 | 0.38, 0.41, 0.39 | 2: met |
| CPU of the busiest host, 45 s lease, % | 0.47, 0.44, 0.45 | 1.33, 1.45, 1.32 | 2: met |
| Peak RSS of the median host, MiB | 22.9, 22.9, 22.8 | 26.5, 26.5, 26.5 | 64: met |
| Peak RSS of the busiest host, MiB | 26.3, 26.1, 26.1 | 35.1, 35.3, 35.2 | 64: met |

With the 45 s lease, each RSS was within 0.3 MiB of these. Every row costs more than in 0.4.0. The shorter heartbeat is
presumably the cause of the busiest host's CPU; no cause was isolated. All rows meet their targets, so nothing was changed.

## Not repeated

A lab of 1,000 hosts, the blackouts, the delays and the recovery under delay were not run in this comparison.
`log-simplification.md` has the last figures for 1,000 hosts.
