# core4-7: a doubled slash pinned a VM on shared storage to its host

**Found by** a model tester. A VM with the disk `/mnt//nfs/db.img` was not recovered. It was a regression from [restore-1](bug-restore-1.md).

**Cause.** The host dropped that spelling as a duplicate of the mount point, and the cluster compares text.

**Fix.** The host reports each spelling that a VM uses. Like a symbolic link, a new one takes up to 10 s.

**Test.** `test_listing_reports_each_spelling_of_a_shared_root`, which failed before.
