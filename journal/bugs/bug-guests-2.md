# guests-2, leads-1: a pending definition with another target restarts on the old image

- **Found by:** Two model testers.
- **How it showed:** After `vm set` renamed a disk, a block copy and a failover lost all writes since the copy.
- **Cause:** The pending disk was found by its target.
- **Fix:** It is found by its source, and all disks are found before any is changed. A hot-plugged disk whose target the pending definition uses gets a free one. `vm expect-disk` had the same fault.
- **Cost:** Needs feature version 2.
- **Test:** `PendingDefinitionTest` in tests/unit/libvirt/definition_changes_test.cc.
