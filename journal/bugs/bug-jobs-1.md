# jobs-1: a pull down to a shared template killed its guest

**Found by** a model tester, with `virsh blockpull --base` on a template's block device. The guard of [guests-5](bug-guests-5.md) caused it.

**Cause.** The guard took each job's base for an image that the job writes.

**Fix.** A pull's base does not count. That costs nothing.

**Test.** `test_jobs_beside_a_shared_template_keep_their_guest` in tests/system/test_job_targets.py. Its template is a file, because the guard now checks those too.
