# known-A5: a restored VM without a disk record boots its old disks

**Found by** a model's reading. [operator-3](bug-operator-3.md) has the cause, and the fix for VMs with an image file.

**Why it stays open.** Only the lost state knew of the change. A VM with only block devices, RBD images or volumes has no directory for a record.

**Rejected attempt.** `cluster restore` refused every guest without an image file, and every guest of a backup of 0.5.0, until the operator passed a further option. That refused ordinary restores, and detected nothing.

**Test.** `test_restore_notices_a_new_disk_of_a_vm_without_an_image_file` is expected to fail.
