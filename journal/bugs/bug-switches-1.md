# switches-1: a watchdog device does not reset a hung guest during a backup

- **Found by:** A model tester, in unreleased code.
- **How it showed:** The device expired during `virsh backup-begin`, and the guest stayed paused.
- **Cause:** The first fix of [guests-14](bug-guests-14.md) left the reset to the supervisor, which excuses a hang during any job.
- **Fix:** That part was undone: without `guest_timeout_ms`, QEMU performs the action.
- **Cost:** guests-14 is open for such guests.
- **Test:** `test_watchdog_device_acts_during_a_backup` in tests/system/test_host_delays.py.
