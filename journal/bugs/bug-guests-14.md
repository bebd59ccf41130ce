# guests-14: a wait for the cluster lets the guest's watchdog device reset it

- **Found by:** A model tester.
- **How it showed:** `qfenced` was down for 8 s during a snapshot of a network disk, and the guest's 6 s watchdog reset it.
- **Cause:** QEMU's clock advances during SIGSTOP.
- **Fix:** With `guest_timeout_ms`, QEMU only pauses the guest at an expiry, and the supervisor resumes it within 10 s of a long stop.
- **Failed attempt:** The supervisor also performed `reset` and `poweroff` for guests without that setting. A hung guest then stayed paused during a backup job, as a model tester's script suggested. That is more common than this bug, so it was undone; `test_watchdog_device_acts_during_a_backup` guards it.
- **Cost:** An expiry in those 10 s restarts no guest.
- **Test:** `test_wait_for_a_commit_triggers_no_action_of_the_watchdog_device` in tests/system/test_host_delays.py.
- **Remaining:** Open without `guest_timeout_ms`, and for the action `dump`. The test's case without that setting is an expected failure.
