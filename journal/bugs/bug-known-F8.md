# known-F8: a reset and an aborted migration without a fault

**Found by** a model's fault test. Under load, an NFS host with an 8 s lease was reset once, and an iSCSI migration was aborted once.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.

**Attempts.** No host was reset in two runs with the fast profile, on iSCSI and Ceph, at load averages of 44 and 55 on 32 cores. NFS and the migration were not repeated.
