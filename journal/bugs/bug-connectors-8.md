# connectors-8: A VM can get the UUID that another derives from its name

- **Found by:** A model tester.
- **How it showed:** A clone of `virsh dumpxml` found the original's TPM state.
- **Cause:** Only stated UUIDs were compared.
- **Fix:** Derived ones are compared too.
- **Cost:** An index entry for each libvirt VM.
- **Test:** `RefusesUuidThatAnotherVmDerivesFromItsName` in tests/unit/state/followed_disks_test.cc.
