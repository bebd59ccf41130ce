# known-D7: a lost recall of an NFS delegation delays a launch

**Found by** a model's reading. A related case was reproduced ([storage-fence.md](../storage-fence.md)).

**Cause.** Suspected: after a stall, the server recalls over a dead connection, and waits for its lease.

**Fix.** None was attempted yet. It is open.

**Test.** None. In one run of `nfs random`, an image's open got no answer for about 90 s after its old host's blackout. That fits, but the server's state was not read.
