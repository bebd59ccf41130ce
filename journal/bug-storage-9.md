# storage-9: a stall kills each NFS guest that once had an I/O error

**Found by** a model tester, on the testbed. Three guests were killed 90 s after their last error.

**Cause.** The freeze trusts QEMU's `io-status`, which a resume does not clear in QEMU 7.2.

**Fix.** None yet. It is open.

**Test.** None; it needs the NFS testbed and three minutes.
