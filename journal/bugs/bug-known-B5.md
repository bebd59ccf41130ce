# known-B5: the headroom counts doubtful hosts as ready

**Found by** a model's reading. A loss is called survivable although no other host can start the VM.

**Cause.** What a host cannot list counts as offered; [host-offers.md](../host-offers.md) has the cases.

**Fix.** In part. A host whose libvirtd lacks the driver for networks, pools or secrets now offers none of them. With over 512 objects of a kind, it reports
the needed ones that it lacks. A secret without a value is not offered, unless it is private, which libvirt does not answer for.

**What remains.** A listing that hangs, a hook, Open vSwitch bridges and virtual functions. Counting only proven hosts was rejected by reasoning: with a hook on each host,
no loss would be survivable, and admission control would refuse every VM.

**Test.** `test_listing_reports_needed_objects_of_kinds_that_cannot_be_listed` failed before. Secrets with and without a value were checked once against a real libvirtd.
`StateKnownIssueTest.HeadroomCountsNoHostWhoseListingFailed` is expected to fail.
