# lead-11: a guest with a floppy drive cannot start

- **Found by:** A model's reading; a model tester reproduced it.
- **How it showed:** QEMU refused the property `werror`.
- **Cause:** Each writable disk got `error_policy='stop'`.
- **Fix:** Floppy drives and SD cards get no default policy.
- **Cost:** None.
- **Test:** `FloppyDriveGetsNoErrorPolicy` in tests/unit/libvirt/definition_changes_test.cc.
