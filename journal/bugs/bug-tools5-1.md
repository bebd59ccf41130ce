# tools5-1: a volume of a local pool, or an optional file, had no pin

**Found by** a model tester. After its host's failure, the VM booted another host's obsolete copy. The pool refresh of [guests4-1](bug-guests4-1.md) made more such copies visible.

**Cause.** Only the directory of a mandatory file was an offer that pins a VM.

**Fix.** A writable volume needs `directory pool:NAME`, and an optional file `directory optional:PATH`. A host reports each active pool as shared unless its volumes are local files, and an optional file if it is shared or absent.
It never reports them as local, so replicas of 0.5.0 decide alike, and the pin starts with feature version 2.

**Cost.** One more call to libvirt for each pool in a listing. A pool of block devices counts as shared, like a block device. A VM with an optional writable volume no longer moves to a host that lacks that pool.

**Test.** `VolumeOrOptionalFileIsPinnedUnlessItIsShared` and `test_listing_reports_only_shared_pools_and_absent_optional_files`. Both failed before.
