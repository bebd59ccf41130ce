# domains-2: One disk was stored twice

- **Found by** a model tester of the fixes of definitions. One of those fixes caused it.
- **Symptom.** The inventory added `vdb`, and the operator hot-plugged it by another path. Each later start failed on the VM's own image lock.
- **Cause.** The pending definition kept both disks, and renamed one.
- **Fix.** A hot-plug replaces the disk that the pending definition adds at its target. A running disk that was only renamed is still kept.
- **Cost.** If the two were different images, the pending one must be added again. Two paths at two targets are still stored as two disks.
- **Test.** `tests/unit/libvirt/definition_changes_test.cc`: HotPlugReplacesTheAddedDiskOfItsTarget.

**Still open,** and expected to fail: `test_vm_restarts_after_the_hot_plug_of_its_pending_disk`.
