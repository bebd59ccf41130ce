# tools4-5: a restored VM booted another machine's copy of its local disk

**Found by** a model's reading, and by a model tester with a backup of 0.5.0.

**Cause.** Before their first listings, all hosts had the same empty boot id, and so counted as the machine that holds the disk. The reservation then outlasted the listing that refuted it.

**Fix.** An empty boot id matches only the pinned host. From feature version 2, a change of a host's offers releases the reservations for VMs whose directories it may no longer share.

**Cost.** A VM with an image file moves only to a host that has completed a listing.

**Test.** `HostsWithoutAListingAreDifferentMachines`, `RestoredVmStartsOnNoOtherHostBeforeTheFirstListings` and `ReservationEndsIfItsHostCeasesToShareTheDirectory`. Each failed before, and the tester's script passes.
