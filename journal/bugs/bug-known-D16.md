# known-D16: a large guest's slow exit delays its successor

**Found by** a model's reading. It also names KVM's internal errors and libvirt's dynamic ownership as unexamined.

**Cause.** Suspected: a frozen NFS guest exits, and so releases its lock, only after the fence.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.
