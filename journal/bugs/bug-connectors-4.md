# connectors-4: An adoption accepts XML that loses the TPM state or UEFI variables

- **Found by:** A model tester.
- **How it showed:** The failover booted with an empty TPM, or with other variables.
- **Cause:** An XML without a UUID was accepted, although libvirt finds the state by it, and `<nvram>` was not compared.
- **Fix:** The adoption compares both, and requires the TPM in the XML.
- **Cost:** None.
- **Test:** `AdoptionNeedsTheTpmStateAndVariablesOfTheDomain` in tests/unit/libvirt/definition_changes_test.cc.
