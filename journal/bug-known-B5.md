# known-B5: the headroom counts doubtful hosts as ready

**Found by** a model's reading. A loss is called survivable although no other host can start the VM.

**Cause.** What a host cannot list counts as offered; [host-offers.md](host-offers.md) has the cases.

**Fix.** None was attempted yet. It is open.

**Test.** `StateKnownIssueTest.HeadroomCountsNoHostWhoseListingFailed` is expected to fail.
