# guests-14: a wait for the cluster lets the guest's watchdog device reset it

- **Found by:** A model tester.
- **How it showed:** `qfenced` was down for 8 s during a snapshot of a network disk, and the guest's 6 s watchdog reset it.
- **Cause:** QEMU's clock advances during SIGSTOP.
- **Fix:** QEMU only pauses the guest at an expiry. The supervisor resumes it within 10 s of a long stop or a storage outage, and otherwise performs the `reset` or `poweroff`.
- **Cost:** libvirt marks such a domain as tainted, and the reset needs libvirtd.
- **Test:** `test_wait_for_a_commit_triggers_no_action_of_the_watchdog_device` in tests/system/test_host_delays.py.
- **Remaining:** Without `guest_timeout_ms`, QEMU still performs the actions `shutdown` and `inject-nmi`; `dump` is never replaced.
