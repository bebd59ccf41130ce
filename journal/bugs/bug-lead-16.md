# lead-16: a migration turns a write-through disk into a write-back one

- **Found by:** A model's reading; a model tester reproduced it.
- **How it showed:** After the migration, no write of the guest was flushed.
- **Cause:** Every mode without direct I/O became `none`, which enables the disk's write cache.
- **Fix:** `writethrough` becomes `directsync`, for a migration and in a definition. A definition that 0.5.0 has corrected keeps `none`; its guest sees the cache when it boots.
- **Cost:** None.
- **Test:** `WriteThroughDiskStaysWriteThrough` in tests/unit/libvirt/definition_changes_test.cc.
