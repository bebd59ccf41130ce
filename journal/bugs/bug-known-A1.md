# known-A1, known-B2: an adopted NFSv4 guest's write can outlive it

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** With a plain process: a kill during an outage released its lock while a write was pending. An adopted guest without `io='native'` nevertheless counted as having a storage barrier.
- **Cause:** Threaded I/O on NFSv4 was assumed to delay QEMU's exit until the server answers.
- **Fix:** The supervisor converts such a disk to native, direct I/O in the running QEMU, by replacing its storage node. An adoption fails if that is impossible.
- **Cost:** Encrypted or sliced images, those with a data file, and disks without a format node cannot be adopted on NFSv4 without `io='native'`. The image has no lock for the few monitor commands of the conversion.
- **Test:** `NativeIoTest`, with a real QEMU on a local file system. No test converts a disk on NFS.
