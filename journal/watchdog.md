# The watchdog's processes, timers and files

The watchdog must launch 800 VMs on the critical path of a recovery, yet nothing may block it when a
kill or a renewal is due. All figures are from a shared, loaded 32-core machine.

## How to launch

Twenty watchdogs each started 40 stand-in VMs, 8 at a time, against one block service. The table has
the time until all 800 had opened their disks, in ms, for five alternating runs. The fifth met a load
spike. Each row adds one change to the row that it names.

| variant | runs |
|---|---|
| A: `clone(CLONE_VM)` without waiting for the `execve` | 243, 241, 266, 229, 287 |
| B: A, with the block service's descriptor table sized at start | 206, 190, 166, 146, 374 |
| C: B, with the watchdog's table sized too (chosen) | 201, 153, 154, 168, 467 |
| C with `CLONE_VFORK` | 256, 138, 172, 163, 373 |
| C with a copied address space, as `fork` | 235, 189, 144, 270, 396 |

We expected the kind of clone to matter. It does not, within this noise: a process of 4.5 MiB is cheap
to copy. The gain came from the descriptor table. In a process with threads, each doubling of that
table waits for an RCU grace period, and a recovery is when descriptors multiply. The same change in
the watchdog is not distinguishable from noise.

We kept the clone that does not wait for another reason: `vfork` blocks the parent while `execve`
reads the program, so a stalled disk would turn a launch into a reset. Its cost is a child that shares
the parent's `errno`, and ThreadSanitizer, whose `clone` interceptor assumes a fork and failed the first
launch. Calling glibc's alias `__clone` avoids the interceptor.

Killing and verifying all 800 took 9 to 58 ms of the 1 s stop budget. With 40 VMs and four logged
renewals a second, a watchdog used 0.13% of a core and 4.5 MiB.

## Making QEMU die with the watchdog

`PR_SET_PDEATHSIG` works only for children, and QEMU is started by libvirtd. A cgroup needs privileges
and still needs a live process to kill it. Instead the watchdog holds both ends of a pipe with
`O_ASYNC`, QEMU as the owner, and SIGKILL as the signal. When the watchdog dies, the kernel closes one
end and signals the owner of the other.

## The device

Tested in a QEMU guest with an i6300ESB, a 1 s timeout and a 10 s lease; one run each.

| fault | reset before the deadline |
|---|---|
| Watchdog frozen | 8.9 s |
| Killed | 8.9 s |
| Frozen, then killed after 0.5 s (the exit is a keepalive) | 8.3 s |
| Killed and restarted while a VM survives | 8.9 s |
| A stop that cannot be verified | 3.5 s |
| Verified stop; SIGTERM | no reset |

Budgeting twice the timeout looked sufficient at first. But a device that fires at 2*T* and the exit
of a frozen holder just before that add up to 4*T*, which is what we budget. We do not budget a third
coincidence, a stall of 2*T* between reading the clock and the last keepalive.

The first version reset seven of eight test guests at boot. It drew its random seed after opening the
device, and that blocks early in a boot. Everything that can block now precedes the open.

## Mistakes that tests and reviews found

- The daemon kept renewing for a frozen watchdog. Voters recorded grants until the reset, so the lab
  measured a recovery of 15.5 s at an 8 s lease. The daemon now pings the watchdog once a second and
  renews nothing while a ping is unanswered. A freeze of 5 s still fences nobody.
- Incarnations start again at 1 after a restore, or after a host is removed and added. A watchdog that
  kept running would have reported, or had renewed, an incarnation of its former identity. The daemon now
  names its cluster and host id when it connects, and a change makes the watchdog forget the old ones.
- Sending the durable Raft mark as a message would leave an old mark in a frozen watchdog, and wake it
  at each `fsync`. The mark is a file in the runtime directory, which each new watchdog removes.

## The stand-in on a starved machine

An overloaded lab of 1,000 hosts violated P2: watchdogs were not scheduled for 1.5 s while their VMs wrote. The timer's
SIGKILL reaches the VMs only once the watchdog runs its exit. A device has no such dependency.

To reproduce it, 250 hosts with 3,000 VMs on 8 cores all lost their leases at once. Each figure is one run.

| Watchdog | Late writers, with 38 busy loops | Hosts reset, without them | Median time to verify the stop, without them, ms |
|---|---|---|---|
| Normal priority | 499, 202, 127 | 24, 70 and 101 in 3 of 8 runs | 173 to 702 |
| Real-time priority | 0, 0, 0 | 102 in 1 of 3 runs | 476 to 723 |
| Also no 5 ms poll while it stops VMs | 0, 0, 0 | 57 and 69 in 2 of 8 runs | 231 to 712 |
| Also normal priority once the kills are sent (kept) | 0, 0, 0 | none in 5 runs | 176 to 359 |

Real-time priority alone was a mistake that only a large run showed: 1,000 polling watchdogs preempted the exits that
they waited for, and 609 of them reported a reset on an idle machine, against none before (one run each). The kept
version was not run at that size. With the busy loops nearly every host resets in each version, which is safe.

### Without privileges

Real-time priority helps only root. The kernel itself has to signal the VMs, at a time that the watchdog can move.

| Option | Result |
|---|---|
| A POSIX timer in each VM | Rejected on paper: only the VM can move it, so it would know of leases, and a paused VM would die. |
| A `timerfd`, or an `io_uring` timeout linked to a write | Rejected on paper: the first has no `O_ASYNC`, and the second continues in the submitting thread. |
| `TCP_USER_TIMEOUT` or a keepalive on a socket with `O_ASYNC` | Rejected on paper: the timer wheel can be 12% late, so a frozen watchdog would have to die that much sooner. |
| TCP pacing on a socket with `O_ASYNC`, `F_SETSIG` SIGKILL and the process group as its owner | Chosen. It uses a high-resolution timer: delays of 10, 300 and 1,700 ms were met within 0.3 ms, with Reno and with BBR. |

Pacing cannot be moved, so each new expiry is a new connection. It also rests on undocumented behaviour, such as the ten
unpaced segments. The watchdog therefore checks that exactly one byte is withheld, and keeps the POSIX timer.

In these runs, 60 hosts with 750 VMs all lost their leases, as an unprivileged user on 2 cores, beside busy loops. Other work
loaded the machine too. Each figure is one run.

| Busy loops | Late writers, before | After | Last write relative to the deadline, ms, before | After |
|---|---|---|---|---|
| 0 | 0 | 0 | -920 | -970 |
| 10 | 2 | 0 | +78 | -168 |
| 30 | 78, 73, 97 | 0, 0, 0, 0 | +2,602, +2,453, +2,116 | -163, -195, -163, -194 |
| 100 | not run | 0 | | -404 |

One more run of the final code with 30 busy loops had no late writer, and its last write at -101 ms.

With 40 VMs and an 8 s lease, the idle watchdog went from 0.07% to 0.115% of a core (one run of five hosts each). A block
service that is itself not scheduled could still apply an earlier write late; no run showed that.

The first version cancelled the old expiry when it could not set the new one. At 1,000 hosts, a stall during the setup did
that once, just when the timer was needed. The old expiry now stays until five attempts in a row have failed.

## The cost of a lease extension

At 1,000 hosts the watchdogs used 0.4 ms for each extension, all within the same 40 ms, which often fell into a recovery. About
45% of the samples replaced the kill timer's connection, and 30% handed the lease row to the log thread and waited for it.

The timer's tolerance was 1/32 of the remaining lease, just under the 250 ms between two aggregated renewals. At 1/28, every second
renewal keeps the connection. A row that is in the pending log already survives a reset, so such rows now reach the
log thread every 2 s. Together they took the 1,000 idle watchdogs from 1.6 to 0.8 cores (one profile each; the two
changes were not measured separately).

Rejected on paper: one connection that delivers a paced byte stream, with `SO_RCVLOWAT` as the expiry. It would need two system
calls for each extension, but a safety mechanism would depend on still more undocumented behaviour of TCP.
