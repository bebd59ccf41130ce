# disks5-4: a commit into a read-only template kills its guest

**Found by** a model tester. QEMU used to refuse that job with "Permission denied". The fix of [jobs-2](bug-jobs-2.md) caused it.

**Cause.** The guard took only a lock for a protection.

**Fix.** A file on a read-only mount is protected too, and so is one without a write permission, unless QEMU runs as root.

**Cost.** None. **Test.** `test_commit_into_a_read_only_template_fails_and_keeps_its_guest` failed before.
