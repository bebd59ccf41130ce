# leads-9: a copy to raw keeps qcow2's options

- **Found by:** A model tester.
- **How it showed:** The failover failed on `<metadata_cache>`.
- **Cause:** The driver's type changed, and its children stayed.
- **Fix:** They are removed from a disk of another format, also at each start.
- **Cost:** None.
- **Test:** `RemovesQcow2OptionsAfterCopyToRaw` in tests/unit/libvirt/definition_changes_test.cc.
