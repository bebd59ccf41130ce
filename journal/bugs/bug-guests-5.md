# guests-5: a block job's target has no claim

- **Found by:** A model tester.
- **How it showed:** A second VM was started on the unit that a copy or commit wrote.
- **Cause:** Only top sources were listed.
- **Fix:** `list_disk_images` also lists job targets, backing images and UEFI variables. Claims, the alias check and the hook use it. An image that a VM already writes is never refused, so a template VM blocks no snapshot of its clones.
- **Cost:** The refusal of a definition needs feature version 2. A template VM does not start while a VM whose XML lists its disk as a backing image has a host.
- **Test:** `ClaimsJobTargetAndBackingImageUntilTheDomainLeavesThem` in tests/unit/state/followed_disks_test.cc.

## A job onto a claimed disk

Pausing the guest does not stop its job, and an abort follows the first writes. But libvirtd saves a job as `new` after QEMU has opened its target, and before it starts it.
`JobTargetGuard` keeps QEMU stopped there, and compares its newly opened paths, and a commit's base, with the other VMs' disks. On a conflict the supervisor exits, because the job's command is already queued.

- **Cost:** That guest restarts. A job onto a block device or an existing unlocked file stops QEMU for up to 1 s more. A new file needs no check, and QEMU refuses a locked one without harm.
- **Test:** `test_block_copy_does_not_overwrite_the_disk_of_another_vm`.

[jobs-2](bug-jobs-2.md) added stopped VMs, qcow2 targets and base files. Equal paths are compared without I/O, and the others get 1 s, so a third VM's hung path no longer ends the check.

## What remains

A network target has no path in `/proc`. libvirtd names it only in the status that follows the job's start, and QEMU cannot be asked earlier: libvirtd holds the domain's job, and QEMU must stay stopped.
The new socket shows only the server, which other disks share. So the guest is killed at that next status, when the job has sent its first requests. That can be all of a small disk.
`test_block_copy_does_not_overwrite_the_network_disk_of_another_vm` is still expected to fail.

A commit's base is compared with another VM's writable file only by its path, so that a backup stops no guest for long. A clone whose XML has no `<backingStore>` has no claim on its template.
