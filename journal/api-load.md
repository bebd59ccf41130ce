# Keeping the API out of a recovery's way

The API must serve lists of 40,000 VMs, answer "is a rack's loss survivable" and take thousands of
changes a second, without delaying a lease or a recovery. It has its own thread at nice 5, reads
immutable copies of the state, and runs planner calls on a second thread that starts on demand.

All figures are from a shared 32-core machine with a load average between 25 and 600, so most are
CPU times. "Model" is `qfence-model-api`: the real server and routes over an in-process cluster.

## Headroom: when to compute it

The first status request, which computes the headroom, took 12 ms at 3,200 VMs and 156 ms at 40,000
(model). With the cached result it took 0.8 ms and 2.0 ms.

1. **On each commit, or on a timer.** Not built: every idle host would pay for it.
2. **On demand, cached, within 2% of a core plus a burst of 100 ms.** I expected this to be enough. But
   a rack failure changes the state on all hosts at once, and each polled host spends its burst
   during the recovery.
3. **Also suspend it for 1.5 s after a revocation or fence.** 80 hosts, 50 clients polling status
   and the VM list, from the first revocation until all VMs run (about 2.2 s), alternating runs:

   | | analysis threads' CPU, all hosts | p99 overhead |
   |---|---|---|
   | option 2 | 2,519, 2,148, 1,710 ms | 1,278, 712, 621 ms |
   | option 3 | 23, 35, 26 ms | 677, 990, 1,047 ms |

   The CPU time is gone; an effect on the overhead is not visible in this machine's noise. Then a
   screenshot, 2.5 s after the fence, showed "Survivable" for a cluster that was 90% full.
4. **Chosen.** A fence invalidates the cache. Status says null rather than the old answer, and
   recomputes as soon as no VM is starting or the 1.5 s have passed, whatever the CPU budget.

## Warnings for changes

Without admission control, the check runs during the commit and delays only the response. A 2% budget
allows each host about one 20 ms check a second. At 500 requests/s over 81 hosts that is up to one
request in six, which would decide the p99. So changes of single VMs skip the check while the audit
trail shows over 160 requests/s. Analysis CPU over 4,000 requests was 3.7 s before (one run) and 1.8
to 3.2 s after (seven runs). The remainder is about one check for each host; I suspect the requests
that arrive before the first commit, but did not confirm it.

At 1,000 hosts, each host that received a request before a burst's first commit started a check, and then ignored its
result. An optional check therefore now starts after the commit, on the state from before it, unless the commit reveals
load. A lone request waits for the two in succession. We did not measure this change alone.

With admission control, nothing is skipped. Making it exact across hosts would put a packing into
the state machine or onto the leader's node thread, where it would delay recoveries. So each host
serializes only its own changes.

## The VM list

| 3,200 VMs (40,000), model | instructions to build | server CPU with TLS, six runs |
|---|---|---|
| a JSON value for each VM | 58 million | 7.6 to 13.8 ms (88 to 167 ms) |
| formatted directly, chosen | 17 million | 6.0 to 7.4 ms (49 to 79 ms) |

Resolving the filters once instead of for each VM gained nothing measurable. Every other document
stays a JSON value.

## Shedding load

- One host accepted 9,000 to 10,000 changes/s from `wrk` at 55 to 66 us of CPU each (model).
- Lists were first charged CPU time against a budget of half the thread. Under 50 connections that
  never shed a request, and changes waited up to 625 ms: the thread got only 0.6 of a core. They are
  now charged elapsed time. At 3,200 VMs that still sheds nothing, and changes waited up to 104 ms. At
  40,000 VMs it sheds, and changes waited up to 874 ms.
- Each client that stops reading holds a 7 MB list, and 2,048 connections could hold 14 GB on a
  hypervisor. Unsent responses are now limited to 64 MiB. Peak RSS under the flood was 201 MiB, from 77.

## Delivering events

I guessed that waking the API thread for each commit was most of its CPU time, and batched the
events for up to 50 ms. At 80 hosts that changed nothing measurable (3.0 to 4.0 s before, 2.6 to 4.1 s
after). On four hosts that served no request during 2,000 changes, it went from 109, 68 and 138 ms to
46, 28 and 41 ms: about 2% of the daemons' CPU time. It stays, as a small gain.

## The CLI at 40,000 VMs

`vm relocate --wait` took 160 ms at 3,200 VMs and 910 ms at 40,000, and the CLI was not the cause. The leader waited 25 us
between plans for each queued VM, also for 36,800 that fit no host and that the planner dismisses with one lookup. Those now
count a sixteenth: 190 ms.

Parsing JSON in one pass instead of two, allocating each object once, and traversing tables by row were measured only together,
on a loaded machine: `vm apply` went from 2,259 to 1,707 ms. The ranges of `vm list`, `vm export` and `vm validate` overlap those
before. toml++ and `malloc` are half of the last one's profile.
