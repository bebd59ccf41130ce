# guests6-5: the listing of offers used up libvirtd's workers

**Found by** a model tester. While one unused pool hung, every host's libvirtd stopped answering after 250 s, and no VM was recovered.

**Cause.** Each listing was killed after 10 s and repeated, and each left one of libvirtd's workers blocked on that pool.

**Fix.** The helper prints its own probes before it lists libvirt's objects. One that has got that far is reported as timed out, but is not killed, and no other starts before it ends.

**Cost.** Until libvirtd answers or restarts, that host probes no new directory. Its answers were discarded before, too.

**Test.** `ListingThatWaitsForLibvirtdIsNotRepeatedAndReportsSharedDirectories`, which failed before.
