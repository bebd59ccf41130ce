# core2-2: a deposed leader committed with detected copies

**Found by** a model tester of the core. Its fenced VMs thawed, and wrote after their successors.

**Cause.** A shutdown notice made any unverified disk count as verified. That is safe only for the tolerated number of stale disks, and copies are promised in any number.

**Fix.** A notice covers no copy.

**Test.** `DiskCopyTest.ShutdownNoticeCoversNoCopy` failed before.
