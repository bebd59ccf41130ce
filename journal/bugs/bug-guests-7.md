# guests-7: a successor commits a snapshot with the fenced epoch

- **Found by:** A model tester.
- **How it showed:** The block service logged the new instance's writes under its predecessor's epoch and host.
- **Cause:** Starts and migrations rewrote only the top export name.
- **Fix:** They rewrite each export of the chain. An export that was stored without a server stays so, instead of keeping one host's address.
- **Cost:** None.
- **Test:** `ExportBelowOverlayGetsOwnerAndServerOfEachInstance` in tests/unit/libvirt/definition_changes_test.cc.
