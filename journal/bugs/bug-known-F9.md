# known-F9: guests needed up to 13 s to write after a stall

**Found by** a model's fault test. It showed several times on saturated cores, and no run was traced.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None.

**Measurements.** At load averages of 42 to 55 on 32 cores, guests wrote within 2.1 s on NFS and 5.3 s on iSCSI. On Ceph, eight of nine did within 1.8 s, and one after 11.4 s, when the storage returned 30 s after the cluster links. That one was not traced, and no control ran without a cluster.
