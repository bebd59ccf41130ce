# guests-11: the death of libvirtd at the end of a migration reboots the guest

- **Found by:** A model tester.
- **How it showed:** In 5 of 29 kills of the source's libvirtd during a migration, the target was killed although it had the whole guest.
- **Cause:** A broken connection, whose outcome is unknown, was reported as a failure.
- **Fix:** If the guest is paused for the last step, the source waits for the outcome. QEMU's exit then counts as completion.
- **Cost:** The report of a real failure comes later.
- **Test:** `test_guest_survives_the_death_of_libvirtd_at_the_exit_of_its_source` in tests/system/test_migration_endings.py.
