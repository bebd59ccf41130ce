# Model review: external specifications

A model that had not written the code read the block service, the stand-in VM, the watchdog, the libvirt
driver and the state store against these sources:

| source | parts read |
|---|---|
| NBD `doc/proto.md` | Handshake, termination, forced TLS, ordering, error values, baseline |
| libvirt 9.0.0 | Disks in `formatdomain.rst`; migration and its recovery in `qemu_migration.c` and `qemu_process.c` |
| QEMU 7.2 | Reconnection in `block/nbd.c`, error actions in `block-backend.c`, storage options |
| Linux 6.1 | `watchdog_dev.c`; parts of the IPMI, iTCO, HPE and software drivers; `do_exit`, io_uring cancellation, `pipe_release`, `mlockall`, zero linger, clock limits |
| SQLite 3.40 | `PRAGMA synchronous` and `journal_mode`; WAL without shared memory |

## Faults

Only the first was reproduced before its fix; the others come from reading. Each has a regression test,
except the last three.

| fault | fix |
|---|---|
| Raft credited a joining voter, which had not started, toward the cold quorum. With three voters, a deposed leader and one stale disk committed a second entry at a committed index. | The credit counts only toward a majority of verified disks, for which the intersection argument holds. |
| Two VMs could name one writable disk. | The replicated state indexes disks and refuses the second VM. |
| A read-only disk or CD-ROM on the block service took ownership, and so could fence the writer. | `readonly=1` exports. |
| `do_exit` does not wait for ordinary io_uring requests, so QEMU's exit did not prove that its writes had ended. | Refused on storage without epochs. |
| A second `<devices>` element, `--drive`, `-hda`, SCSI passthrough and persistent memory bypassed the disk checks. | Checked or refused. |
| `softdog` and alarm-only devices were accepted. | Refused. The alarm-only case has no test. |
| `ipmi_watchdog` implements magic close without reporting it. It was refused and closed without `V`, which sends a keepalive and leaves it running. | Accepted unless `action=none`. A refused device is stopped. |
| libvirt 9.0 sets no NBD reconnection delay, so a restart of the block service gave guests I/O errors. A full disk paused a guest for good. | `error_policy='stop'` and a periodic resume. That alone would hide writes lost in a power failure, so `cache='directsync'` is the default too. |
| A guest that dirties memory faster than the bandwidth cap would migrate forever. | Auto-convergence. The test checks only that QEMU has it enabled. |
| Each start gave a guest a new UUID and new MAC addresses. | The UUID derives from the name; a MAC address is required. |
| A domain adopted at a high export epoch could not fail over. | Refused. |
| The writer log grew without limit. | Rotation at 64 MiB. |
| The stand-in VM ended a refused negotiation without `NBD_OPT_ABORT`. The storage probe accepted any greeting. | Both follow the protocol. |
| The device tests were skipped if the kernel package could not be downloaded. | They fail. |
| A migration target can open its sockets after it is attached, so they lacked the zero linger. | Set again before the first resume. |
| Nothing synchronized the entry of a new state directory. | Its parents are synchronized. |
| After a suspend, VMs ran until the watchdog's next wakeup. | The unit conflicts with `sleep.target`. |

## Assertions that their authors had changed

- **Migration tests.** The narrowing hid no bug. libvirt resumes the source if the finish call fails, even
  though the target may be complete, so only the source's committed report makes a resume safe. But the
  excluded cases no longer checked how the VM came back. Every case now lists its permitted successors,
  allows one restart at most, and requires a migrated guest to continue its counter.
- **The simulator's commit check.** Both changes are sound. The second lowers the required count only for the
  entry that makes an odd voter set even, and that count intersects every majority of both sets. The check for
  two entries at one index is unchanged.

## Confirmed

The keepalive at an unexpected close, the 10% limit on clock slewing, the absence of timers on
`CLOCK_MONOTONIC_RAW`, the two `mlockall` calls, the kill pipe, a paused migration target across a restart of
libvirtd, NBD's error values, flush and FUA, and SQLite's settings.

## Left as it is

- On SIGTERM the block service does not wait for a flush in progress, which NBD recommends.
- A socket that QEMU opens for a reconnection gets its zero linger only when the watchdog kills QEMU, not when
  QEMU crashes. On storage without epochs, only `io_drain_ms` covers that.
- UEFI variables and TPM state pass through the host's page cache; see [unsafe defaults](unsafe-defaults.md).
- A source continues its transfer until the target's stop is committed. If the target is cut off from the
  cluster but not from the source, the transfer can complete, and the VM restarts after the fence.

## A second model's review of the test changes in 6e67dc4

That commit made two test setups tolerate a loaded machine. A model that wrote neither the code nor
that commit compared the tests before and after it.

| change | verdict |
|---|---|
| The libvirt migration faults use a 16 s lease instead of 8 s. | Weaker in one respect. The assertions are the same, and the pause is still 1.5 leases. But the stop budget grew from 1 s to 2 s, so P2 gave the kill of a cut-off guest twice the time. The partition cases now require the last write 1 s before the deadline, which restores the limit. |
| Their setup waits for the target's driver before it holds a step. | Stricter: a slow target could previously turn a later step into the first. |
| The device test's guest renews until its VM runs, for 10 s at most instead of 3 s. | As strict in practice. The deadline moves by the launch time, which was two polls of 50 ms in each of six runs. The tests that no VM starts now observe for longer. |

The review also found two gaps that predate the commit:

- `ipmi_freeze_then_kill` never froze the watchdog, because the guest looked for `freeze` only at the
  start of the fault's name. It does now, and passes.
- The freeze and kill cases reset the guest 8.4 to 9.0 s before the deadline, against a limit of 0.5 s.
  They show that the device fires, not when. Only `hung_stop` (3.5 s) depends on the time of the last
  keepalive, and no emulated device fires as late as twice its timeout. This is unchanged.

## A third model's review: the stand-in timer and the state store

A model that had written neither read them against these sources:

| source | parts read |
|---|---|
| Linux 6.1.197 | `tcp_write_wakeup`, `sock_wake_async`, `__fput`, `ksoftirqd_running`, `errseq_sample`, and the section on writeback errors in `vfs.rst` |
| Excerpts and patches of other Linux versions | `tcp_update_skb_after_send`, `tcp_check_probe_timer`, `TCP_RTO_MAX_MS` |
| SQLite 3.40.1's manual | `synchronous`, `journal_mode` and `wal_checkpoint`; the WAL file, and WAL without shared memory; powersafe overwrite; cancelled locks and mispaired journals |
| Excerpts of SQLite's source, of other versions | WAL recovery, the start of a checkpoint, `unixSync` |

### The timer

Two faults reset a healthy host. Both were reproduced first, by the tests in `stand_in_timer_test.cc`.

| fault | fix |
|---|---|
| A window probe sends the withheld byte without regard to pacing, after at most the maximum retransmission timeout. That is 120 s, but newer kernels have `net.ipv4.tcp_rto_max_ms`. At 1,000, a timer of 53 s fired after 1.0 s. | The socket sets `TCP_RTO_MAX_MS`. |
| After a failed update, the old expiry stayed for up to four more attempts, 400 ms apart. After a renewal at the end of a blackout, it could fire first. | A failed update cancels an expiry that is early by half of the remaining time. |

The setup now also requires the last byte to be unsent, and not only unacknowledged. That comes from reading, and has no test.

Child processes then set the fixed timer, and half of them stopped themselves. The table gives the time of their deaths
relative to the expiry. Linux 6.1 ran in QEMU with software emulation. Other work loaded the machine.

| kernel and setting | timers | result |
|---|---|---|
| 7.3 | 20,000 of 0.2 s; 20 each of 7, 40 and 89 s | -9.6 to +9.1 ms; the resolution is 10 ms |
| 6.1 | 2 each of 7, 40 and 89 s | -3.3 to +11.3 ms |
| 6.1 with BBR, `fq_codel`, an MTU of 1,500, or `tcp_mem` of one page | 2 each of 7 and 40 s | -2.8 to +16.4 ms |
| 6.1 with `fq`, `fq horizon_cap`, `netem`, or `lo` down | the same | The setup fails, which leaves the POSIX timer. |

From reading: the socket never listens, so no other process can connect first. A close removes the signal before it resets
the connection. A disarm and a verified freeze cancel the timer. Every program of a lab leads its own process group.
gVisor was not tested.

The SIGKILL of one watchdog during a start of 1,000 hosts, at a load average of 780, remains unexplained. The second fault
could cause it, but so could a lost lease whose stop got no CPU.

### The state store

No fault. `strace` of a daemon shows the expected order: `raft.log` and its directory, the WAL's header and its directory, the
commit, and only then appends to `raft.log`. Exclusive locking is set before the first access, and the store opens the
database file itself only while SQLite has it closed. The kernel reports a writeback error once, so a second `fsync` would
prove nothing; the retry writes the data again from memory.

### Left as it is

- SQLite ignores a failed `fsync` of the directory, so the store does not learn of it.
- Both the WAL and `raft.log` assume powersafe overwrite. The manual now lists that assumption.
- Linux 6.1 leaves soft interrupts to `ksoftirqd` while that thread is runnable. The timer can then be late, or its setup
  can fail. The starvation runs in [the watchdog's journal](watchdog.md) were not repeated on that kernel.
- A shell with job control puts a whole pipeline into the watchdog's process group, so a reset also kills a `tee`.
