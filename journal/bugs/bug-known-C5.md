# known-C5: hung NFS guests get their healthy neighbors reset

**Found by** a model's fault test. See [storage-fence.md](../storage-fence.md).

**Cause.** Only the host's reset ends their writes. [known-D1](bug-known-D1.md) is the other side of that choice.

**Fix.** None was attempted yet. It is open.

**Test.** `StorageLossKnownIssueTest.HungGuestsOnNfsStopNoHealthyOne` is expected to fail.
