# domains-9: A release and an import reset the devices' revision

- **Found by** a model tester of the fixes of definitions. 0.5.0 has it too.
- **Symptom.** An inventory from before a block copy was accepted after them, and the VM booted the old image.
- **Cause.** The running domain's metadata had the revision of its start.
- **Fix.** A release writes the current revision into the domain's metadata.
- **Cost.** One more libvirt call in a release.
- **Unmanaged switches.** An import raises the revision if the indexes of the running domain's images show a snapshot or block job (`test_import_outdates_an_inventory_only_after_an_unmanaged_switch`). A new QEMU process erases that evidence. Raising it always would refuse each intended change of a disk in the operator's own inventory.
- **Test.** `tests/system/test_device_revisions.py`: test_stale_inventory_is_refused_after_release_and_import.

`test_inventory_from_before_an_unmanaged_block_copy_is_refused` covers a block copy.

**Still open,** and expected to fail: `test_inventory_from_before_an_unmanaged_block_copy_and_restart_is_refused`.
