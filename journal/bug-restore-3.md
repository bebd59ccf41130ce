# restore-3: an old claim file killed every guest of a datastore

- **Found by:** a model tester.
- **How it showed:** A file backup with the replaced cluster's claim was unpacked under a restored cluster.
- **Cause:** The fix of operator-1 took every foreign claim for a takeover.
- **Fix:** A claim with a lower restore epoch is a takeover only if it names this cluster as a predecessor.
- **Cost and limits:** A cluster that was never restored still kills at any foreign claim, which 0.5.0 may have written in a takeover.
  A restored cluster does not kill at a takeover by 0.5.0.
- **Test:** `ClaimTest.CopyOfAnEarlierClaimIsNoTakeover`.

**Still open,** and expected to fail: `test_copied_claim_file_kills_no_guest`.
