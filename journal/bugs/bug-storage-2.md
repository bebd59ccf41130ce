# storage-2: the block service forgot its epochs when its directory was mounted late

**Found by** a model tester, on the testbed. Z23, from a model's reading, concerns the same unit.

**Symptom.** `--directory` was an iSCSI file system with `_netdev`. After a reboot, epoch 3 overwrote the flushed data of epoch 7.

**Cause.** The unit started before the mount. The service created an empty `epochs` in the mount point, kept it open, and later opened the real images by their path.

**Fix.** Each of three parts covers what the others miss.

- The unit starts after `remote-fs.target`.
- Under systemd, the service records the path of `epochs` in its state directory, and refuses to start while that file is missing. This covers `nofail` and manual mounts, where guests would otherwise write blank disks that the mount then hides.
- At each open, after each epoch commit and once a second, it checks that the path still names its open `epochs`. If not, it refuses and exits, and systemd starts it on the mounted directory.

Opening images relative to the directory's descriptor was rejected: it would go on serving blank disks from the hidden directory.

**Cost.** Two `stat` calls for each open. After deleting `epochs` on purpose, the operator also deletes the record; the error names it.

**Z23.** The unit's sandbox excludes `/usr`, `/etc` and `/home`. The manual now says so, and gives the drop-in for each.

**Tests.** `test_late_mount_does_not_admit_a_stale_epoch` and `test_unit_creates_no_store_in_an_empty_mount_point` in `tests/system/test_block_service_files.py`.
