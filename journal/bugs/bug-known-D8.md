# known-D8: a blocked host keeps all its NFS locks

**Found by** a model's reading. See [verified-freeze.md](../verified-freeze.md).

**Cause.** Suspected: one hung server closes the storage filter for all, so every successor waits for a server's lease.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.
