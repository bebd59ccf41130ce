# known-A3: a VM restarts without a disk that was just attached

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** With `qfenced` down, a disk was attached and the host was fenced. The stored definition lacked the disk.
- **Cause:** Only snapshots and block jobs left a marker.
- **Fix:** A writable disk that is not stored within 200 ms leaves a marker beside each stored image, and a start with other disks is refused.
- **Cost:** That start needs an operator.
- **Test:** `test_refuses_start_without_a_disk_whose_hot_plug_was_not_committed` in tests/system/test_disk_switches.py.
- **Remaining:** Narrowed only: there is no marker if the host fails within 200 ms, or if the VM has no exclusive file image. The guest is stopped or paused until the commit.
