# Review as a new operator

A model that had not written the code followed the README and the manual on an 80-host lab, with the
leader's rack cut off. It ran about 150 commands, with valid input and with typical mistakes.

## From a fresh clone

`./run demo` at 9cb40e7 held P1 to P5 as an unprivileged user on 2 cores, with the packages installed
and no compiler cache. It chose 12 hosts and 480 VMs, and said so. It took 21 min 12 s and 26.5 CPU
minutes, nearly all of it the build. Other work shared those cores, at a load average of about 130.

A second model ran the demo (20 s) and the whole of `./run test` at f79cca3, unprivileged and on 2 cores,
after a build on other cores. The tests took 56 minutes and 23 CPU minutes, with one pytest worker. Every
unit test and 490 of the 492 others passed. Labs of up to 1,000 hosts used the other cores and the same
disk, whose stalls are the probable cause of both failures; its latency was not recorded.

| test | evidence |
|---|---|
| `test_rejects_falsified_evidence` | `Revoke` was proposed on time, and its commit took 7.5 s, while the VMs' unsynchronized writes never paused for more than 24 ms. The run ended during the restarts. |
| `test_hosts_with_lost_state_recover_and_count_again[stale]` | The lab took 4.4 s to power off a host. Two more hosts therefore crashed 0.5 s after the restart instead of 4.5 s, and no majority of recovered voters remained. |

Neither test was changed. A small machine now gets three workers, and runs one lab of its largest size
at a time. With that, at 01824f2, the unit tests and all 522 others passed in 29 minutes.

## Version 0.3.0

Another model review repeated this, unprivileged and on 2 cores, after a cached build on other cores and
with the packages installed. Other labs shared those cores, at load averages of up to 550.

| commit | run | result |
|---|---|---|
| 4e2adf6 | The demo (19 s) and the README's lab commands | P1 to P5 held. |
| 4e2adf6 | 70 s of `lab nemesis` in `audit` mode, oversubscribed with 20 and with 40 hosts | P1 to P5 held through 36 and 30 fences. |
| 4e2adf6 | `test_rolling_upgrade.py` on 4 cores, with the programs of 0.2.0 and the current preload library | All 5 passed. |
| 4e2adf6 | All of `./run test`, in 31 minutes | Every unit test and 521 others passed, 6 failed, and 3 that need an earlier release were skipped. |
| e25d908 | The demo, the unit tests, `tests/lab`, and `test_{host_faults,barriers,pause_mode,simvm,lab_actions,libvirt}.py` | P1 to P5 held. Every unit test and all 114 others passed. The whole suite was not repeated. |

The six failures were in `test_lab_actions.py`, within four seconds. Each got `EAGAIN` when it created a
process or a thread: the other labs had exhausted `kernel.pid_max` (32,768; the nearest sample shows
30,442 tasks). They passed unchanged in their one run at e25d908.

## Fixed

| finding | fix | test |
|---|---|---|
| `host confirm-off` accepted a healthy host, and restarted its 56 VMs. The manual only warned that VMs may then run twice. | The leader refuses it for an online host that is not silent. | `test_emergency_commands_use_the_view_of_the_majority` |
| `doctor` asked the first endpoint, which was in the lost rack. It reported no quorum, and offered `host remove` for the 61 healthy voters. | It chooses its host as `status` does. | the same |
| `cluster accept-bare-majority` succeeded on that minority host while the majority had a leader. | The same choice of host, which then refuses. | the same |
| "An omitted field returns to its default" included `libvirt_xml`. A four-column CSV would erase it, and the VM would fail at its next failover. | Refused. A VM that never had XML names the remedy as its reason. | `test_apply_names_every_row_that_the_cluster_refuses` |
| `vm apply` named only the first error that depends on the cluster, without its line. | After a refusal, the API bisects the inventory on a copy of the state. | the same |
| An installed daemon kept its log in `/etc/qfence`. With another `state_directory`, it would ignore the founding state. | The default is `/var/lib/qfence`, and a founding state that was left behind is an error. | `InstalledDaemonKeepsItsStateOutsideEtc`, `test_daemon_refuses_to_ignore_the_founding_state` |
| `cluster restore` did not name a bad backup file, and exited with 1. | It names the file, and exits with 2. | `test_restore_names_a_file_that_is_no_backup` |
| No filter listed the hosts that `status` calls silent. `vm start` and `vm stop` were unknown. | `host list --silent`, and two aliases. | `test_cli.py` |
| `./run test` installed a Prometheus server to get `promtool`. | The tests unpack that one file. | |
| `events --vm` and `--host` printed nothing for an unknown name. | A warning; not an error, because the name may be that of a removed VM. | `test_events_warn_about_an_unknown_name` |
| `cluster rotate-keys` took 25 s for 61 hosts, and printed nothing. | It prints each step, and its host every 2 s. | `test_membership.py` |
| The deployment guide ran `doctor` on hosts that had no client configuration. | It installs a read-only one. | |
| The manual exempted a failed start and a requested shutdown from `io_drain_ms`. But a guest may already run when its start times out, and QEMU may crash during a shutdown. Found by reading, not reproduced. | Both wait, unless libvirt could not create the guest. | `GuestWithoutStorageEpochsDrainsAfterLaunchTimeout` |
| No test ran an oversubscribed lab, whose processes share one session. | A test. | `test_host_faults.py` |

Collecting every inventory error in the state machine was rejected: a refusal's text is replicated
with its idempotency key, of which 32,768 are kept. With bisection, `vm apply` refuses 40,000 rows in
1.6 to 1.8 s whether 1, 400 or all are bad (five hosts, one run each, on a shared, loaded machine).

## No finding

- 144 variants of a CSV inventory, a TOML inventory, a scenario and `cluster.toml`: none was misread
  or caused a crash.
- The links, paths, options and test names of the manual, apart from two pages that were not yet written.

## Left as it is

- `vm add` of a VM larger than every host succeeds without a warning. `--wait`, `status` and
  `vm explain` give the reason.
- The deployment guide's `scp` and `systemctl` steps were read, not run.
- Under root, an oversubscribed lab runs its VMs at nice 0, above the daemons at +5, because the
  watchdog's `SCHED_RESET_ON_FORK` also resets the nice value. The manual says so, and the new test
  checks only the daemon's value.
- `status` can name two worst losses: its headroom row ranks them by memory, and its warnings by VM count.
- `qfenced` aborts if it cannot create a thread, instead of exiting with status 2.
