# known-E2: a compromised member can break every promise

**Found by** a model's reading. It was not run.

**Cause.** Members are trusted.

**Fix.** None is possible in qfence. Each host needs write access to every disk that it may recover, so whoever controls one can write those disks without any message to the cluster. No protocol between the hosts changes that. Likewise, a host that is cut off cannot learn of a removal; it has no majority, and can make no change.

**Test.** None.
