# state-2: a local disk in a directory with a non-ASCII name had no pin

**Found by** a model's reading. In a unit test, the VM started on another machine after its host's failure.

**Cause.** An offer is printable ASCII, and others are dropped. So no host probed that directory.

**Fix.** Offers name such a directory with `\xNN`. Hosts probe it from feature version 2 on, because a replica of 0.5.0 would ignore the answers.

**Second fix.** A directory with a control character, or with a name that is too long for an offer, is named by its nearest ancestor that fits, and counts as local unless a host shares that whole ancestor.
Its cost: such a directory behind a symbolic link pins its VM. `DirectoryThatNoOfferCanNameIsPinnedUnlessItsAncestorIsShared` failed before.

**Test.** `DirectoryWithANonAsciiNameIsProbedOnlyAfterTheUpgrade` and `test_listing_probes_directories_with_non_ascii_names`. Both failed before.
