# migrations-3: `virsh suspend` during a migration is undone on the target

**Found by** a model tester. It stays as it is, and has no test.

**Cause.** libvirt records that pause with the reason of the migration's own last step, so the two cannot be told apart. `virsh migrate --timeout-suspend` uses it to complete a migration.
