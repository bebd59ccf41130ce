# known-B11: a response named other VMs than its entry changed

**Found by** a model's reading. A unit test reproduces it with a tag that commits between the read and the change.

**Cause.** The API computed the difference from its read before the commit.

**Fix.** The applier passes the states before and after each entry whose response lists VMs to the API, which derives the difference, `moved` and `replayed` from them. Cost: two copy-on-write copies of the state for each such request. A first version made them for every request, and failed the test that a change duplicates no record.

**Test.** `tests/unit/api/change_outcome_test.cc`
