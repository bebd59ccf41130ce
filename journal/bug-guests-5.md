# guests-5: a block job's target has no claim

- **Found by:** A model tester.
- **How it showed:** A second VM was started on the unit that a copy or commit wrote.
- **Cause:** Only top sources were listed.
- **Fix:** `list_disk_images` also lists job targets, backing images and UEFI variables. Claims, the alias check and the hook use it. An image that a VM already writes is never refused, so a template VM blocks no snapshot of its clones.
- **Cost:** The refusal of a definition needs feature version 2. A template VM does not start while a VM whose XML lists its disk as a backing image has a host.
- **Test:** `ClaimsJobTargetAndBackingImageUntilTheDomainLeavesThem` in tests/unit/state/followed_disks_test.cc.

## A job onto a claimed disk

Pausing the guest does not stop its job, and an abort follows the first writes. But libvirtd saves a job as `new` after QEMU has opened its target, and before it starts it.
`JobTargetGuard` keeps QEMU stopped there, and compares its newly opened paths, and a commit's block device, with the other VMs' disks. On a conflict the supervisor exits, because the job's command is already queued.

- **Cost:** That guest restarts. A job onto a block device or an existing unlocked file stops QEMU for up to 1 s more. A new file needs no check, and QEMU refuses a locked one without harm.
- **Test:** `test_block_copy_does_not_overwrite_the_disk_of_another_vm`.
- **Remaining:** A network target has no path, and libvirt names it only after the start. QEMU's own lock on a qcow2 target or a base file hides that no other host's lock is visible. A hung path can outlast the 1 s.

**Still open,** and expected to fail: `test_block_copy_does_not_overwrite_the_network_disk_of_another_vm`.
