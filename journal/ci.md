# CI's schedule

## Problem

`.ci/run` took 44 to 60 minutes on 32 cores, ran its steps one after another, and stopped at the first that failed.

## Where the time went

One run each, on the first commit of 0.7.0, while other work kept the machine at a load of 25 to 85.

| step | work | wall time on 32 cores |
|---|---|---|
| clang-tidy | 681 files; the one sampled took 27 CPU-seconds, four fifths of them in matching checks against headers | about 7 min, estimated |
| build | 33 CPU-minutes; the longest unit takes 2 min | about 2.5 min |
| two earlier releases | "20 CPU-minutes" each, in every fresh clone | not measured |
| ctest | the longest program takes 113 s | about 2 min, estimated |
| small labs | 5,700 s of tests, which use 0.3 cores each | 9 min with 12 workers |
| large labs | 970 s of tests, which use 2.7 cores each | 8.8 min with 2 workers |
| testbed | | 7 min, and 3 for a missing image, according to its README |

The last three, 25 minutes together, mostly wait for timers, and left most cores idle.

## Decision

There are three stages. Nothing computes beside a cluster, because [that has failed](bugs/bug-ci-7.md).

1. The linters run beside the build, and then beside the unit tests, the models and the seeds.
2. The small labs run with 20 workers, beside the testbed. More would not end the stage sooner, and would only add load.
3. The large labs run four at a time, the longest first, and the two that need the whole machine last.

clang-tidy checks the files of a target as one translation unit: 35 CPU-seconds for the 30 files of `core/placement`. Each file is also parsed
alone, in about 4.5 s, which finds a missing `#include` and runs three checks whose findings depend on the unit. Six planted findings were reported
alike by both methods. The third of those checks, `bugprone-exception-escape`, was added after it had followed a call into another file.

With `QFENCE_JOBS=24`, a partly warm compiler cache and a load of 60 to 145, `./run test` took 20:11, without lint and the testbed: build 2:24, computations 4:10, small labs 7:07, large labs 6:28.
Without root on two shared cores, the unit tests took 3:35, the small labs 17:50, and the large labs 12:27.

## Tried, and not used

| option | result |
|---|---|
| A precompiled header with the standard library, fmt, JSON and protobuf | `core/log` took 7.9 s instead of 8.1, and `core/placement` 49 s instead of 58, for a file of 162 MB. We had guessed that parsing dominates. In a unity build it is a quarter, and optimization is 60%. |
| `-O1` | 36 s instead of 58 for that unit, but the tests must run the programs that are packaged. |
| `nice` for computations beside the labs | On one core, a loop at nice 19 got 0.04 s of 2.5 s beside a loop of its own session, and 1.3 s beside one of another. Each test worker had its own session, so the models' `nice` had no effect. Their workers now stay in the caller's. |
| A cache of clang-tidy's results | Not built: a cold run has to fit anyway. |

## Failures that come and go

The small labs ran twice at loads of 25 to 85, and once without root on two shared cores; the large labs once in each way. The unit tests of the watchdog, the supervisor, the daemon and the
transport ran 8 to 40 times, 16 processes on two cores. None of these failed. A run at a load of 145 failed once:

`test_guest_does_not_execute_until_its_hot_plugged_disk_is_committed` read QEMU's state once, right after `virsh attach-disk`, and found `R`. The supervisor sends SIGSTOP and
does not wait, so the main thread is runnable until it gets a core. 40 hot-plugs on one core did not repeat the failure, but showed that state with the signal pending at later stops.
The test now counts a pending SIGSTOP as a stop.

Those runs also showed what the test does not check. If the disk is not committed after 1.1 s, QEMU continues in order to take the command that pauses it, and in most runs the guest wrote its first disk in those
10 to 30 ms. By then the marker of the hot-plug exists, so no start succeeds without the new disk.
