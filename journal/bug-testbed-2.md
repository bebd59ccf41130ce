# testbed-2: a guest whose I/O hangs is shown as plainly running

**Found by** a model, while it looked for the cause of [known-F1](bug-known-F1.md). With the NFS server's file system frozen for 45 s, three of three VMs had no `guest_state`.

**Cause.** `io_blocked` needs an I/O error or a lost datastore. A pending request is no error, and the datastore's probe only reads its claim.

**Fix.** None was attempted. It is open. The supervisor would have to learn the age of QEMU's oldest request.

**Test.** The testbed's `hung-writes` is expected to fail.
