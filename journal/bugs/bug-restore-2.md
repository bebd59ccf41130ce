# restore-2: a restore booted the image that a block copy had left

- **Found by:** a model tester.
- **How it showed:** The old image's file system was full, or the disk was a pool's volume.
- **Cause:** A failed write left the obsolete disk record, and volumes have none.
- **Fix:** A failed write truncates the record to its epoch, and a restore refuses such a record.
- **Cost and limits:** Open for volumes, and where the truncation fails too.
- **Test:** `DiskRecordTest.FailedWriteInvalidatesTheObsoleteRecord`.

**Still open,** and expected to fail: `test_restore_notices_a_block_copy_whose_record_was_not_written`.
