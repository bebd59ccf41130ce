# Ready, not only running

## The problem

In a failover of PostgreSQL and an application, the incident said "recovered" at 56 s and the first commit came at 100 s. The application started 44 s
before its database. A guest stuck in its initramfs counted as running. The only remedy, `boot_window_ms`, is one delay for all VMs.

## Where a check runs

The first two options were rejected by reasoning, and not built.

| option | for | against |
|---|---|---|
| The guest's supervisor | It already pings the agent, and outlives the daemon. | Its crash kills the guest, and it would parse what the guest sends. Every launch would load libcurl, and linking is 39% of a supervisor's start. It cannot limit requests across guests. Supervisors of 0.6.0 keep running after an upgrade. Stand-ins would have no `tcp:` or `http:`. |
| A thread of the daemon | It already has libcurl. | It would link libvirt, in the process that renews the lease. |
| **One helper for each host** | None of these. It starts with the first check. | One more program. The agent needs a rule for its death: restart it each second, and fail its checks after three deaths. |

The helper sends only changes of a verdict. `ReadinessAgent` compares them with the committed state, like every other report, so a lost report or a new leader needs no code.
A report names the epoch and the check's text, and a verdict names a request id, so neither can count for another instance or check.
`running_since_ms` already survived a live migration and nothing else, so it identifies a boot.

## Hung agents

libvirtd has 20 workers, and each request to a hung agent holds one until its timeout. Launches need the same workers.
The test has 25 guests on one host, of which 24 stop answering at once.

| design | healthy guest's intervals (normally 5 s) | a launch meanwhile | until all 24 are `not_ready` |
|---|---|---|---|
| 6 threads for responsive agents, and a queue with 2 for those that timed out | 6.4, 6.0, 2.0, 5.0 s | 0.9 s | **132 s** |
| The same 6, and 2 permits without a queue: an attempt without one fails | not timed | on its first attempt | the whole test takes 24 s |

The first design protected the others but let "ready" be false for two minutes, because each of three attempts waited behind all hung agents.

The supervisor ignores a ping that another request has delayed, so a check that kept asking a hung agent could have disabled `guest_timeout_ms`.
The check therefore leaves a silent agent alone for that time plus 15 s.

## A real guest

`bench/service_failover`, under software emulation on a 32-core machine with a load of 25 to 110. Seconds after the crash; 8 s lease, 1 s drain time:

| run | database running | ready | first commit | application started | ready | first commit |
|---|---|---|---|---|---|---|
| 1 | 9.58 | 53.36 | 53.34 | 53.36 | 84.82 | 84.26 |
| 2 | 10.09 | 46.62 | 46.68 | 46.62 | 72.38 | 72.04 |
| 3 | 10.06 | 74.61 | 74.96 | 74.61 | 124.78 | 124.76 |

The largest difference is 0.56 s. `ready_ms` counts from the last renewal, which was 0.2 to 0.4 s before the crash.

**The price of P3.** A fourth run had the 45 s lease and the 10 s drain time of undeclared storage, at a load near 95. The database ran at 56.4 s and was ready only at 161.9 s.
The application was started at 95.0 s, as the policy says, and never became ready: it gives up if its database does not answer. The incident showed it as `booting`, not as recovered.
An application that cannot retry thus needs the short lease, or a database that boots within 40 s.

**Under a throttle.** With `--throttle`, the database's first boot waits behind another guest. It was released after 15 s in two runs: its emulated kernel had not read yet, which counted as an ended boot.
With that fixed, it was throttled for 63 s from its first instruction, and ready 60 s later, at a load of about 100.

## 800 reports

80 hosts, 3,200 stand-ins with a launch cost of 50 ms, one rack crashed; alternating runs at a load of 72 to 109. With `boot_ms=0` a stand-in is ready without a report.
With `boot_ms=100`, the 801 reports arrive among the launches. Milliseconds from the release until running:

| `boot_ms` | median | last | entries with a `running` or `ready` event |
|---|---|---|---|
| 0 | 844, 874, 1,021 | 1,062, 1,091, 1,293 | 118, 74, 69 |
| 100 | 885, 705, 872 | 1,064, 1,117, 1,090 | 95, 152, 191 |

No slowdown is resolvable at this noise. The reports share proposals and entries with the instance reports, and the median VM was ready 98 to 105 ms after it ran.

## Smaller decisions

- A dependent is released at the dependency's timeout, with no option to hold it: after a fault P3 would override that option anyway.
- Each level of a chain yields 5 s before the next, because a VM cannot start before its dependency runs.
- An incident has no `ready_ms` while a VM is down or not ready. A maximum so far would read as a result.
- Readiness events have their own `type`, since clients take the `event` of a `vm` event for a state. The CLI's own check of migrations did.
- The helper sends a heartbeat, and the daemon counts its own timer's ticks without one. Elapsed time would kill a healthy helper after a stall of the host.
- A throttle suspends `ready_timeout_ms`. A flat extension of 110 s was too long after a throttle of 2 s, and too short under a hard limit.
- A check restarts nothing. A restart would interrupt the crash recovery of a database, which is when its check fails for longest.
