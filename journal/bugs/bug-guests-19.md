# guests-19, leads-3: an import stores the overlay of a transient disk

- **Found by:** Two model testers.
- **How it showed:** The VM never started again, and neither did a released domain.
- **Cause:** The live XML names an overlay that libvirt deletes at the stop.
- **Fix:** Imports, releases and the check of a definition replace it by the image below it. That repairs stored definitions at their start.
- **Cost:** None.
- **Test:** `StartsTransientDiskFromItsOwnImage` in tests/unit/libvirt/definition_changes_test.cc.
