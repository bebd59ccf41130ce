# testbed-2: a guest whose I/O hangs is shown as plainly running

**Found by** a model, while it looked for the cause of [known-F1](bug-known-F1.md). With the NFS server's file system frozen for 45 s, three of three VMs had no `guest_state`.

**Cause.** `io_blocked` needs an I/O error or a lost datastore. A pending request is no error, and the datastore's probe only reads its claim.

**Fix.** Every 10 s the supervisor reads the queues of the guest's virtio disks and SCSI controllers. A queue with pending requests that has completed none in three samples makes the guest `io_blocked`.
So does a QEMU whose main thread stays in one uninterruptible wait; it is not queried, because each query would occupy one of libvirtd's 20 workers. Nothing is restarted or moved for it.

**What remains.** QEMU shows pending requests nowhere else, so IDE and SATA disks are not covered, nor is QEMU before 7.2. The query is marked as unstable, and its failure counts as no stall.

**Cost.** One libvirt connection every 10 s for each guest, and one query for each queue. libvirt marks each such domain as tainted by `custom-monitor`.

**Test.** `test_shows_guest_whose_write_hangs_until_it_completes`, and the testbed's `hung-writes`.
