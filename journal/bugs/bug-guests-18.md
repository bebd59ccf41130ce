# guests-18: an adoption accepts the wrong disk format

- **Found by:** A model tester.
- **How it showed:** The failover opened a qcow2 image as raw.
- **Cause:** The comparison covered only sources, chains and mirrors.
- **Fix:** It also covers the format, encryption, offset, access mode, device type, bus and serial number.
- **Cost:** None.
- **Test:** `FollowsAttachmentOfTheSameSourceInAnotherMode` in tests/unit/libvirt/definition_changes_test.cc.
