# disks7-6: a VM that is added behind a symbolic link is not recovered while a pool hangs

**Found by** a model tester. 0.5.0 recovers it. It is the rest of [guests6-6](bug-guests6-6.md), and ends with the hang.

**Cause.** A host starts no listing until libvirtd has answered the previous one, so the new directory is never probed, and counts as local.

**Open.** It needs a separate probe for directories. No fix was built, and it has no test in the repository.
