# listing-1: a host whose listing had failed repeated its report without end

**Found by** a model's reading.

**Cause.** The agent compared its offers with the stored ones, which keep the local directories of earlier listings.

**Fix.** It also compares the merged offers.

**Test.** `HostAgentTest.FailedListingIsReportedOnlyOnce`, which was not run without the fix.
