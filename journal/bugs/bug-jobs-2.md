# jobs-2: a block copy overwrites the disk of a VM that has no host

**Found by** a model tester, with `blockcopy --reuse-external` onto the file of a queued or disabled VM. 0.5.0 does the same.

**Cause.** The guard of [guests-5](bug-guests-5.md) read `list_active_disks`, which omits such VMs. It also took QEMU's own lock on a qcow2 target for another VM's, and never counted a target as written, so a template was unprotected.

**Fix.** A host's current list has every claim, with a flag for those that a start or hot-plug ignores. The guard tests a file's locks through QEMU's own descriptor, which reports only other holders. A file that QEMU has opened for writing is the target, and the other new ones are its backing files.

**Cost.** A copy, or a commit into a template, that would overwrite a stopped VM's image now restarts its guest. A copy onto an existing qcow2 file stops QEMU while the other VMs' paths are resolved, for up to 1 s.

**Tests.** tests/system/test_job_targets.py, in which the overwrites failed before, and tests/unit/libvirt/job_targets_test.cc.
