# Running a cluster of real processes on one machine

All figures are from 32 cores shared with other work, at load averages of 50 to 500 unless one is given.

## Leaving no process behind

The lab must clean up after its own SIGKILL, also processes that it has stopped with SIGSTOP.

| option | verdict |
|---|---|
| A PID namespace | Complete, but needs unprivileged user namespaces, which containers often refuse. |
| A guardian process that kills the children | Dies with the lab if someone kills by name or by process tree. |
| `PR_SET_PDEATHSIG` from Python's `preexec_fn` | Forces a full `fork` of the interpreter for each of 2,000 children, and is unsafe with threads. |
| `PR_SET_PDEATHSIG` from a small launcher (chosen) | Keeps `vfork`. The VMs already die with their watchdog. |

These were compared on paper; only the last was built. The lab is also a subreaper, so that it can wait
for a crashed host's VMs before it records `applied_ns`.

## One network proxy or many

The first version had one proxy process with up to 8 threads. At 1,000 hosts it ran out of its 20,000
descriptors. The cause was a product bug (without a leader, each host opened streams to 27 new peers
every 750 ms), but it showed a second problem. Each child had its own session, so with
`sched_autogroup_enabled` the whole network had the CPU share of one daemon. There is now one
single-threaded proxy for each 20 hosts. The gain of the split alone was not measured.

## The load client

At 5,000 requests/s through 81 hosts, requests left seconds after their scheduled time. The benchmark
counts latency from the scheduled time, which is how it showed.

The first guess was asyncio's TLS transport, which is written in Python. A client on raw non-blocking
`SSLSocket`s was built and timed alternately with it, in CPU microseconds:

| client | one request | one handshake |
|---|---|---|
| asyncio transport (kept) | 246, 289, 195 | 6,628, 6,043, 6,261 |
| raw `SSLSocket` | 252, 198, 204 | 6,577, 5,405, 5,511 |

The guess was wrong: the ranges overlap, so the raw client was discarded without a commit. What matters
is that a handshake costs 25 requests. A stall of the cluster made every connection busy, each new
request opened another one, and the handshakes kept the client behind from then on.

Requests completed or recorded in a 6 s run, of 20,000 scheduled in its first 4 s, alternating:

| change | before | after |
|---|---|---|
| One connection to each host in advance, one handshake at a time for each host | 9,198, 11,361, 19,377 | 13,251, 20,000, 16,625 |
| Connections for 0.2 s of requests in advance, then at most 50 more a second (kept) | 5,406, 1,983, 3,295 | 12,111, 13,965, 6,899 |

The first change alone is within the noise. The second was measured later, under heavier load.

## The final read

A read that overlaps the load has no single right timestamp: its start is wrong for "later requests
are absent", and its end for "earlier requests are present". So the clients stop first, and `end_ns`
follows the read. The first version gave the read 1.7 s, which is less than one round trip at a delay
of 1.1 s; the timeout now grows with the delay that is in force.

## What the lab found

- With a paused watchdog, the daemon kept renewing until the timer reset the host. At an 8 s lease it
  was revoked after 13.7 s, and it received a placement after its reset. The daemon now stops renewing.
- The stream storm above.

## When a lab is ready

A test of `doctor` failed once: a daemon's first lease report precedes some peers' first renewal, and
named them as silent in 7 of 32 starts. We first made no peer silent during a daemon's first renewal
interval. That broke 13 system tests. The lab had relied on "no silent host" to know that the leader
had heard everyone, and the leader places nothing on a host that it has not heard, so all VMs went to
two of five hosts. We dropped that change. The lab now waits until the leader has each host's lease
slack and the first host hears all others: 0 of 32. For up to one renewal interval after its start, a
daemon can still list a healthy peer as silent.
