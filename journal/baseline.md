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
show only that the job works. The comparison on a quiet machine is in [measurements-0.4.0.md](measurements-0.4.0.md).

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

## 0.2.0 against `4e2adf6` at 1,000 hosts

Alternating turns of `./run bench requests recovery --hosts 1000` on an otherwise idle machine, each 125 to
138 s long. Times other than steal are in ms.

| version | steal, s | overhead p99 | from the last renewal | margin to last VM | launch floor | fan-out stage | p50 at 500/s | p99 |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 11 | 1,150 | 1,421 | 936 | 151 | 613 | 143 | 254 |
| `4e2adf6` | 20 | 624 | 848 | 352 | 133 | 259 | 139 | 278 |
| 0.2.0 | 9 | 1,104 | 1,387 | 957 | 146 | 584 | 145 | 293 |
| `4e2adf6` | 5 | 741 | 845 | 347 | 128 | 202 | 123 | 218 |
| 0.2.0 | 18 | 1,229 | 1,293 | 813 | 148 | 739 | 129 | 225 |
| `4e2adf6` | 9 | 528 | 787 | 294 | 129 | 203 | 129 | 236 |

The median time after the margin fell from 936 to 347 ms. The request ranges overlap. The newer lab also
runs the daemons at a lower CPU priority than the network, the block service and the VMs (`1c6b175`). These
runs do not separate that change from the product's, so not all of the gain can be credited to the product.

## `baseline` against `9cd7043` at 80 hosts

Alternating turns of `./run bench requests recovery`. A baseline turn took about 60 s. The other turns
also ran `planning` and `idle` first, and took about 110 s.

| version | steal, s | overhead p99 | margin to last VM | launch floor | p99 at 500/s | p99 at 5,000/s | unanswered of 50,000 |
|---|---|---|---|---|---|---|---|
| baseline | 90 | 435 | 390 | 54 | 660 | 1,779 | 0 |
| `9cd7043` | 23 | 128 | 71 | 45 | 19 | 50 | 0 |
| baseline | 29 | 552 | 119 | 46 | 412 | 1,294 | 0 |
| `9cd7043` | 22 | 399 | 126 | 69 | 16 | 32 | 0 |
| baseline | 237 | 669 | 671 | 75 | 622 | 2,420 | 684 |
| `9cd7043` | 14 | 99 | 69 | 48 | 16 | 50 | 0 |

The faults came 0.22 to 0.47 s after the last renewal at `9cd7043`, and 0 to 0.14 s after it at the baseline.
That explains most of the difference in plain overhead.

## `e25d908` at 1,000 hosts

Three runs gave a p99 overhead of 0.65 s (0.61 to 0.71), 0.80 s (0.79 to 0.84) from the last renewal,
303 ms (299 to 341) after the margin, and a request p99 of 246 ms (228 to 253). One run under 500 requests/s
took 836 ms after the margin, and one at 80 hosts under 5,000 requests/s took 100 ms. The median and the
busiest of 1,000 idle hosts used 0.24% and 1.19% of a core at the 45 s lease, and 0.41% and 1.41% at 8 s.

## 0.3.0 against `583ad8a` at 1,000 hosts

Alternating turns of `requests`, `recovery-load` and `recovery`, each a separate `./run bench` after a `sync`,
with a 200 s timeout. A turn took about 200 s, and the first 304 s. Times other than steal are in ms. A recovery is
listed as overhead p99 / from the last renewal / margin to the last VM / launch floor / fence margin and proof.

| version | steal, s | p50 at 500/s | p99 | recovery under load | recovery |
|---|---|---|---|---|---|
| 0.3.0 | 184 | 138 | 291 | timed out | did not start |
| `583ad8a` | 10 | 98 | 155 | 776 / 894 / 402 / 128 / 560 | 516 / 785 / 292 / 131 / 527 |
| 0.3.0 | 11 | 131 | 263 | 1,039 / 1,167 / 862 / 134 / 565 | 807 / 1,078 / 609 / 123 / 784 |
| `583ad8a` | 61 | 94 | 154 | 694 / 859 / 368 / 137 / 500 | 680 / 835 / 341 / 130 / 535 |
| 0.3.0 | 24 | 116 | 214 | 1,296 / 1,423 / 1,637 / 127 / 553 | 554 / 791 / 294 / 134 / 546 |
| `583ad8a` | 6 | 91 | 150 | 578 / 811 / 319 / 126 / 556 | 781 / 1,061 / 570 / 124 / 803 |

The run that timed out (seed 22463934) took 131 s to become ready and counted 25,142 recovered VMs instead of
about 3,000. The next lab found only 7,223 free process ids, probably because of that run's remaining processes.

Requests and the recovery under load are faster, and the recovery without load is not. The lab's CPU priorities
changed between these versions too (`a12037c`, `85c8307`), and these runs do not separate that from the product.

## `baseline` against `0245c9d` at 80 hosts

The same turns and notation; a turn took 82 to 90 s. The baseline ran with the current
`bench/qfence_bench/stages.py`, which only adds the overhead from the last renewal. All requests of
the `requests` benchmark were answered.

| version | steal, s | p99 at 500/s | at 5,000/s | recovery under load | recovery |
|---|---|---|---|---|---|
| baseline | 13 | 564 | 1,320 | 628 / 751 / 495 / 41 / 535 | 410 / 548 / 55 / 40 / 506 |
| `0245c9d` | 1 | 14 | 30 | 543 / 566 / 68 / 43 / 521 | 251 / 556 / 57 / 40 / 512 |
| baseline | 3 | 427 | 1,229 | 430 / 776 / 309 / 35 / 550 | 483 / 579 / 84 / 39 / 510 |
| `0245c9d` | 3 | 15 | 32 | 541 / 1,060 / 563 / 39 / 1,025 | 405 / 557 / 58 / 41 / 515 |
| baseline | 45 | 367 | 1,190 | 1,704 / 2,188 / 1,773 / 40 / 625 | 429 / 574 / 80 / 40 / 510 |
| `0245c9d` | 4 | 14 | 34 | 272 / 562 / 64 / 39 / 519 | 186 / 558 / 59 / 41 / 513 |
| baseline | 33 | 443 | 1,137 | 739 / 750 / 273 / 36 / 532 | 334 / 582 / 90 / 41 / 510 |
| `0245c9d` | 15 | 15 | 37 | 109 / 565 / 66 / 42 / 526 | 556 / 1,060 / 562 / 42 / 1,010 |
| baseline | 2 | 427 | 898 | 572 / 785 / 304 / 37 / 533 | 499 / 587 / 97 / 38 / 508 |
| `0245c9d` | 1 | 14 | 28 | 355 / 564 / 66 / 37 / 525 | 437 / 558 / 59 / 41 / 519 |

With little steal, the baseline's recovery without load is within 2.6 times the launch floor, so its earlier
390 and 671 ms were not typical. The medians differ by 25 ms without load and by 242 ms under load.

Two of the ten current recoveries (seeds 185019404 and 880016445) had a fence proof 500 ms late, which is one
renewal interval. In both, the latest completed renewal was less than 20 ms before the fault. That fits a cut
during a renewal, as do the two late proofs at 1,000 hosts, where a round is 250 ms. The evidence was not kept,
so the cause is inferred. None of the baseline's ten recoveries had such a proof, and ten runs cannot show whether
the frequency has changed.

## `e79451f` under CPU steal

One run each, on a fresh machine whose steal turned out to be high. The notation is the same.

| benchmark | hosts | seed | duration, s | steal, s | result |
|---|---|---|---|---|---|
| `requests` | 1,000 | 706551813 | 38 | 231 | A watchdog ended with SIGKILL and an empty log. Not traced. |
| `recovery-load` | 1,000 | 22371782 | 110 | 739 | 8,059 / 8,511 / 10,087 / 186 / 1,467. The disk open stage took 5,368. |
| `recovery` | 1,000 | 958140311 | 82 | 273 | 922 / 1,108 / 615 / 167 / 567 |
| `requests` | 80 | 480329528 | 37 | 19 | p99 of 16 and 42 |
| `recovery-load` | 80 | 175888803 | 29 | 43 | 349 / 646 / 184 / 56 / 523 |
| `recovery` | 80 | 742460837 | 25 | 9 | 273 / 572 / 73 / 56 / 520 |

The launch floor, which involves no cluster, was about 30 to 45% higher than on the quiet machines.
