# guests-16: a hot-plugged I/O thread is not stored

- **Found by:** A model tester.
- **How it showed:** Each start failed with "Disk iothread not defined".
- **Cause:** The disk's reference was stored, but not the thread.
- **Fix:** The definition gets each thread that a device uses. Each start does that too, which repairs stored definitions.
- **Cost:** None.
- **Test:** `DefinesIoThreadOfHotPluggedDisk` in tests/unit/libvirt/definition_changes_test.cc.
