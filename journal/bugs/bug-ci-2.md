# ci-2: the event log repeated `launch_requested`

**Found** by a full test run at a load average near 100: `test_cluster_recovers_automatically_after_power_loss[one_rack_missing]` saw a launch
after its disk's open. In that run's evidence, 151 of 3,200 VMs had a second row, 2 s after the first.

**Cause.** The agent repeats a command every 2 s until the instance runs, and once after a daemon's restart. The event log wrote a row for each.
The clocks were in order, and no VM was launched twice: the watchdog ignores a repeated command.

**Fix.** The agent marks a repeated command, and the event log skips it. The failing test is unchanged.

**Test.** `test_slow_launch_and_daemon_restart_repeat_no_launch_row` delays a launch by 4 s, and restarts the daemon. It failed before, with three extra rows.
