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
