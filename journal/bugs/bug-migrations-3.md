# migrations-3: `virsh suspend` during a migration is undone on the target

**Found by** a model tester. It stays open.

**Cause.** libvirt records that pause with the reason of the migration's own last step, and the target is paused in both cases.

| Option | Why it was not built |
|---|---|
| Ask QEMU for its run state, and cancel the migration | libvirt resumes the source after the cancellation, so the guest runs until it is paused again. A paused guest's transfer can also end before the query. |
| Keep the target paused | It has the same race, and a suspension is libvirt's way to complete a migration that does not converge, after which the guest is meant to run. |

**Test.** `test_guest_that_is_suspended_during_its_migration_stays_paused` is expected to fail.
