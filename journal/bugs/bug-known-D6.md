# known-D6: an NFS server's 90 s lease makes a recovery late

**Found by** a model's fault test. Recoveries took 101 to 201 s ([review-campaigns-0.5.md](../review-campaigns-0.5.md)).

**Cause.** The dead host's image lock lasts for the server's lease.

**Fix.** None was attempted yet. It is open.

**Test.** The full testbed suite expects a late recovery only if it would be in time without its wait for the lock. Three of five such recoveries were late, with 122 to 125 s, at load averages of 42 and over 60 on 32 cores.
