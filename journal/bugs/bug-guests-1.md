# guests-1: a migration during a snapshot moves the guest to its old image

- **Found by:** A model tester.
- **How it showed:** A drain overlapped a backup. Both succeeded, and the guest continued on the base image, without the writes since the snapshot.
- **Cause:** The target's XML was read before libvirt's migration job began, and libvirt accepts any disks in it.
- **Fix:** The source waits for a snapshot, and fails the migration if its disks change before the job begins. Independently, the target compares its disks with the committed ones before its first resume.
- **Cost:** A migration waits up to 60 s. A target with obsolete disks ends, so the VM restarts. The target's check needs a new daemon.
- **Test:** `test_migration_that_overlaps_a_snapshot_keeps_the_overlay` in tests/system/test_disk_switches.py, and `TopImageTest.MigrationTargetMustHaveTheSourcesLastImage`. tests/system/test_random_disk_operations.py searches for similar overlaps.
