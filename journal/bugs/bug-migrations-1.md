# migrations-1: a restart just after a snapshot is refused

- **Found by:** A model tester.
- **How it showed:** `vm restart` right after a completed disk-only snapshot left the VM in `error`, with an uncertain top image.
- **Cause:** The alias check of [leads-6](bug-leads-6.md) withheld the snapshot's result for up to 300 ms, and the stop ended the supervisor meanwhile.
- **Fix:** The switch is reported at once. Only the guest waits for the check.
- **Cost:** An overlay that is an alias of another VM's disk is stored before its guest is paused.
- **Test:** `test_restarts_after_a_snapshot_whose_alias_check_is_pending` in tests/system/test_interrupted_jobs.py.
- **Remaining:** The tester's script, which kills the guests at once, still stopped 1 of 6 VMs after 8 rounds on a loaded machine, against 10 of 12 within 5 rounds before. [marker-1](bug-marker-1.md) is one more cause, for a VM with several disks. A kill that precedes the supervisor's reading of the last status is still refused, which is safe.
