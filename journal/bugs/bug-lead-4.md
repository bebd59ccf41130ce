# lead-4: the old host's libvirtd takes an NFS image from the successor

- **Found by:** A model's reading of the code; a model tester reproduced it.
- **How it showed:** After a failover, the old libvirtd gave the image to root, and the recovered guest could not write.
- **Cause:** libvirt restores an image's owner when a domain ends, to root where the file system cannot remember it. An NFS server checks permissions at each write.
- **Fix:** After an I/O error, and every 10 s, the supervisor gives QEMU's user each image that belongs to root and that QEMU cannot use.
- **Cost:** One `statx` for each image every 10 s. The guest pauses until its next retry.
- **Test:** `ImageUpkeepTest.TakesBackOnlyTheImagesThatQemuCanNoLongerUse`, which needs root.
