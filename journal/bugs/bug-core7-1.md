# core7-1: `host remove` missed a voter that had just shut down

**Found by** a model tester, in the fix of [core6-1](bug-core6-1.md). The healthy host was fenced, and its removal was then refused.

**Cause.** A host counts as silent only after a quarter of the lease.

**Fix.** A host that has announced its shutdown counts as absent too.

**What remains.** A host that crashed within that time, or crashes during the fence, cannot be foreseen. The error then names `host undrain`.

**Test.** The `leaving` cases of `test_removal_retires_no_needed_voter` failed before.
