# restore-3: an old claim file killed every guest of a datastore

- **Found by:** a model tester.
- **How it showed:** A file backup with the replaced cluster's claim was unpacked under a restored cluster.
- **Cause:** The fix of operator-1 took every foreign claim for a takeover.
- **Fix:** A claim is a takeover only if it names this cluster, or if this cluster was restored and the claim is from a later restore. Version 0.5.0 names no predecessor, but keeps the token,
  so from feature version 2 the token ends with the cluster's id. A restored cluster thus also recognizes a takeover by 0.5.0.
- **First attempt:** Comparing only restore epochs left a cluster that was never restored killing at any foreign claim.
- **Cost and limits:** Each claim is rewritten once after the upgrade. Until then, a foreign claim with the same token counts as a takeover: a copy and a takeover by 0.5.0 have the same bytes.
- **Test:** `test_copied_claim_file_kills_no_guest`, which failed before, and `ClaimTest`.
