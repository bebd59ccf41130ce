# connectors-3: A VM with a default TPM counts as protected by a storage fence

- **Found by:** A model tester.
- **How it showed:** It was absent from `unprotected_vms`.
- **Cause:** Only an explicit `persistent_state='yes'` counted, but each start adds it.
- **Fix:** The default counts too.
- **Cost:** Such a VM waits for the drain time. Needs feature version 2.
- **Test:** `TpmThatIsPersistentByDefaultHasNoBarrier` in tests/unit/state/datastore_test.cc.
