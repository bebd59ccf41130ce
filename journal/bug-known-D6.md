# known-D6: an NFS server's 90 s lease makes a recovery late

**Found by** a model's fault test. Recoveries took 101 to 201 s ([review-campaigns-0.5.md](review-campaigns-0.5.md)).

**Cause.** The dead host's image lock lasts for the server's lease.

**Fix.** None was attempted yet. It is open.

**Test.** None; it needs the testbed and several minutes.
