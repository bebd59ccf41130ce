# guests-5: a block job's target has no claim

- **Found by:** A model tester.
- **How it showed:** A second VM was started on the unit that a copy or commit wrote.
- **Cause:** Only top sources were listed.
- **Fix:** `list_disk_images` also lists job targets, backing images and UEFI variables. Claims, the alias check and the hook use it. An image that a VM already writes is never refused, so a template VM blocks no snapshot of its clones.
- **Cost:** The refusal of a definition needs feature version 2. A template VM does not start while a VM whose XML lists its disk as a backing image has a host.
- **Test:** `ClaimsJobTargetAndBackingImageUntilTheDomainLeavesThem` in tests/unit/state/followed_disks_test.cc.

**Still open,** and expected to fail: `test_block_copy_does_not_overwrite_the_disk_of_another_vm`.
