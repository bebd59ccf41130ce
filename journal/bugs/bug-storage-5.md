# storage-5: flushed writes went to a deleted image

**Found by** a model tester.

**Symptom.** An operator replaced `disks/NAME.img` while a frozen guest's connection was open. The next owner read the old content, and its flushed write vanished.

**Cause.** Connections share one descriptor for each disk, and nothing checked that the path still named that file.

**Fix.** An open compares the two, and opens the new file. Each flush compares them too, so a connected owner gets `EIO` instead of an acknowledgement once its image is deleted or replaced.

**Cost.** One `stat` for each flush, on the flush thread.

**Tests.** The two tests of replaced images in `tests/system/test_block_service_files.py`.
