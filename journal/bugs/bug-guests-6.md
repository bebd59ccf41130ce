# guests-6: a disk that is attached again as writable stays read-only

- **Found by:** A model tester.
- **How it showed:** A second VM with that disk was accepted, and both wrote it.
- **Cause:** That of [guests-18](bug-guests-18.md).
- **Fix:** A disk whose attachment differs replaces the stored element.
- **Cost:** Needs feature version 2.
- **Test:** `FollowsAttachmentOfTheSameSourceInAnotherMode` in tests/unit/libvirt/definition_changes_test.cc.
